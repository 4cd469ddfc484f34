# Two recoveries founded a shard twice

- **Found by** the tester of the core's leads (a model).
- **Symptom.** Two `recover-quorum` commands in one second founded two groups. Clients synced files on the one that the manager then deleted.
- **Cause.** Nothing excluded a second command. Distinct generations would not have been enough: the later one replaces the earlier,
  which may be in use by then.
- **Fix.** A recovery locks every server that answers. Before the activation it confirms the locks and then surveys again, and a server
  activates only for its lock's holder. So of two commands, either the first is refused or the second sees its replicas. The lock's
  expiry only lets a rerun take over. The manager cannot grant the lock, because it may be what is lost.
  A command that has been slow or suspended for 4 s surveys again before its next activation.
- **Cost.** A rerun after an interruption waits up to 3 s. A server that restarts during a recovery fails it.
- **Tests.** `ConcurrentRecoveryTest.TwoCommandsFoundAGroupOnce` and `ACommandThatWasSuspendedReplacesNothingThatAnotherHasBootstrapped`;
  `RecoveryExclusionTest.AGroupThatReturnsWhileTheCommandIsSuspendedIsNotReplaced`.

## Two commands waited for each other

- **Symptom.** In seed 1276 of `RandomRecoveryTest`, a command gave up after 30 s with "another recovery is running".
- **Cause.** Both were meant to meet at the server with the lowest id, but their surveys can differ. The second command locked a server that
  the first had not seen, and kept renewing that lock while it waited. The first found the server in its next survey.
- **Fix.** Locks are taken one at a time in the order of the ids. A command that has not got all of its first locks lets them expire while it waits, and then begins again.
- **Test.** `RecoveryLockTest.AWaitingCommandKeepsNoLockThatTheRunningOneNeeds`, in which both commands failed before. It has the cause that reading found; the seed itself no longer replays.
