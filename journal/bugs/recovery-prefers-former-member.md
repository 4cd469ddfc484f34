# A shard was recovered from a replica that had left it before the latest backup

- **Found by** a tester (a model).
- **Symptom.** All five replicas were lost, and a former member's server had returned. `recover-quorum` took its replica and exited with 0. All 20 files of the backup gave `ENOENT`.
- **Cause.** Any replica was a source, and the possible loss was described from that replica's outdated membership.
- **Fix.** Without a backup to compare with, a source that the map does not list needs `--accept-former-member`. The refusal points to `restore`, which takes the newer of the two.
  A member that only lags can be older than the backup too. The manager does not record a backup's positions, so the command can only say that.
- **Cost.** One more option in that case.
- **Test.** `FormerMemberTest`.
