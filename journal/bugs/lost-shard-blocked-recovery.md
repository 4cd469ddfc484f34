# One shard without a source kept the manager down

- **Found by** the tester of the core's leads (a model).
- **Symptom.** `recover-quorum` refused everything, so the intact shards could not be read either.
- **Cause.** The plan needed a source for every lost group.
- **Fix.** It recovers the manager alone, and exits with an error. Other lost shards are left as they are, because they could not
  be audited. `--discard-lost-shards` founds a shard without a source empty.
- **Cost.** None.
- **Tests.** `RecoveryCompletionTest.AShardWithoutASourceDoesNotKeepTheManagerDown`.
