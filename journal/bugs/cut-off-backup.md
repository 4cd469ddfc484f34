# A backup that was cut off from one leader paused the cluster eight times

- **Found by** the tester of the core's leads (a model).
- **Symptom.** No backup was written, and each attempt paused the other leaders for a second.
- **Cause.** Exports called a leader directly, although it had been found through a relay.
- **Fix.** They use the route that has just answered.
- **Cost.** None.
- **Tests.** `RecoveryCompletionTest.ABackupReachesACutOffLeaderThroughAnotherServer`.
