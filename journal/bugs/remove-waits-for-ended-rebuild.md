# `remove` said to wait for a rebuild that had ended

- **Found by** the operator tester (a model), after a restore of a backup from before the server's removal.
- **Symptom.** On a healthy, idle cluster, `remove` was refused for good with "wait for the rebuild".
- **Cause.** A server that misses a recovery or a power cut stays listed as an [unlisted holder](../unlisted-holders.md). The refusal is the documented rule, but its advice was false.
- **Fix.** If the drive is only a former member, the refusal says that its slots are rebuilt, and when `--force` loses nothing.
- **Options.** Releasing the holder without `--force` would trust shards that a recovery may have reverted.
- **Test.** `RemovalAdviceTest`.
