# A new replica's log replay stalled its server

- **Found by** the history tester (a model).
- **Symptom.** After two servers died, a read of an unrelated file took 11 s.
- **Cause.** `apply_entries` yielded after 256 entries, whatever they cost. The same thread runs the server's other replicas, which their groups then needed for a quorum.
- **Fix.** A step applies entries for at most 10 ms, and then leaves the thread to other work for 1 ms.
- **Cost.** A backlog of costly entries is applied up to a tenth more slowly.
- **Test.** `ApplyBacklogTest` in `tests/simulation/raft/apply_backlog_test.cpp`.
