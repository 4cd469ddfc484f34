# Refused `write_file` calls filled the cluster

- **Found by** a tester (a model).
- **Symptom.** A client that repeated the call in a full volume caused `ENOSPC` in other volumes.
- **Cause.** The stripes are stored before the creation, and were left to the garbage collection for about 25 s.
- **Fix.** The client abandons them after a refusal that no delayed copy of the request can reverse.
- **Cost.** One more call after such a refusal.
- **Test.** `test_refused_creations_do_not_fill_the_cluster`.
