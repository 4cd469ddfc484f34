# A cut-off administrator replaced a working shard

- **Found by** the tester of the core's leads (a model).
- **Symptom.** With the manager lost, `restore` on a machine that could not reach a healthy shard replaced it with the backup.
- **Cause.** Only the manager was asked whether the shard was alive.
- **Fix.** Up to 16 servers survey the silent addresses, in the plan and again before the activation. A replica of a lost group that
  one of them reaches stops the command. `ForwardCall` cannot do this, since it needs a map.
- **Cost.** Up to 4 s more for a recovery with silent servers.
- **Test.** `CutOffAdministratorTest.AWorkingShardIsNotReplacedWhileTheManagerIsLost`.
