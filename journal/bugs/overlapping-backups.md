# Overlapping backups left a file without its pins

- **Found by** the operator tester (a model).
- **Symptom.** A slow backup renamed its older snapshot over a newer one, which had released its pins. Both exited 0.
- **Cause.** Nothing excluded a second backup, and none checked that its pins still existed.
- **Fix.** A backup holds an `flock` on its directory. Each shard stores the index up to which pins were released, and a backup
  compares it before and after the rename. That covers other machines, other directories and `release-backup`.
- **Cost.** A backup waits up to a minute for another in its directory.
- **Tests.** `BackupPinTest.TwoBackupsToOneFileTakeTurns` and `ABackupThatANewerOneHasOvertakenFails`.
