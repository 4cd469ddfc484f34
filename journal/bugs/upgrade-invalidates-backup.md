# The backup from before an upgrade was invalid soon after it

- **Found by** the recovery fixer (a model), while it upgraded a cluster of 0.1.0 with real processes.
- **Symptom.** The upgraded cluster rewrote its stripes to a wider code. After a restore of the backup from step 1 of the upgrade, 8 of 8 unchanged files gave `EIO`.
- **Cause.** Format version 1 recorded no backups, so nothing was pinned until the next one.
- **Fix.** The command that raises a shard to version 2 protects its stripes, as a backup does. Commands of version 1 are applied as before.
- **Cost.** A cluster that is never backed up keeps what compaction replaces of its old stripes until `release-backup`. `dcfs status` shows the size.
- **Limit.** What 0.1.0 itself compacted between the backup and its stop is still lost to that backup.
- **Test.** `TheUpgradeFromVersion1ProtectsTheStripesOfItsLastBackup`.
