# Refused `write_file` calls filled the cluster

- **Found by** a tester (a model).
- **Symptom.** A client that repeated the call in a full volume caused `ENOSPC` in other volumes.
- **Cause.** The stripes are stored before the creation, and were left to the garbage collection for about 25 s.
- **First fix.** The client abandoned them after four kinds of refusal. That missed `EACCES` (E85), which was not logged, so a delayed copy of the request could still succeed, and all other errors.
- **Fix.** The leader logs any refusal of a creation with contents, and then queues the deletion of its stripes. That also serves older clients. The client keeps its own part for older servers, on which a tester (a model) filled the cluster without it.
- **Cost.** Up to two more log entries for such a refusal.
- **Tests.** `test_refused_creations_do_not_fill_the_cluster`, `CredentialTest.ARefusedCreationKeepsNoStripe`.
