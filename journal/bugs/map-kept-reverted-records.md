# A mount kept settings that a restore had reverted

- **Found by** the recovery tester (a model).
- **Symptom.** The parity count was raised after the backup. A mount that stayed through the restore failed every write.
- **Cause.** A delta only adds or replaces records, and the restored manager had none for that setting. The same held for servers,
  drives, groups and shards that were newer than the backup.
- **Fix.** When the manager's generation changes, `ClusterMap` drops older settings, takes all other older records out of use, and
  leaves them out of its deltas. They are not erased, because many callers look up an id that they saw earlier without a check.
- **Cost.** None.
- **Test.** `GenerationTest.AClientThatStaysThroughARestoreDropsWhatTheBackupLacks`.
