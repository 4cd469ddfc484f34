# A volume with 40,000 open files stalled its shard at its limit (E77)

- **Found by** a tester (a model).
- **Symptom.** Another client's `mkdir` took about 5 s.
- **Cause.** The leader read the inode of every leased file ten times a second. And each commit visited all of its session's recalls that were over 1 s old, which is quadratic.
- **Fix.** The scan pauses after 256 files for nine times the processor time that they took. A commit finds the recalls of its file through the lease table.
  The tester's script then saw 0.3 s, as without a limit, against 3.8 s before and 2.6 s with only the pauses. Those are single runs on a busy machine.
- **Cost.** With tens of thousands of leased files on a shard, the recalls in a full volume start later, so it can exceed its limit by more.
- **Test.** `ShardCostTest.ACommitDoesNotVisitTheRecallsOfOtherFiles`: 6.6 times the processor time before. The pacing has no test of its own.
