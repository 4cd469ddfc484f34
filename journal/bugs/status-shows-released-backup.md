# The status showed a backup whose stripes were released (L137)

- **Found by** a tester (a model).
- **Symptom.** After `release-backup`, or a shard's release for restriping, the status and the metric gave that backup's age, so no alert asked for a new one. A later restore left compacted files with `EIO`.
- **Cause.** Only a backup changed the manager's time of the last backup.
- **Fix.** Both releases clear that time first.
- **Cost.** `release-backup` needs the manager. One of an earlier release shows an age of 49 days instead of none, so its alert fires too.
- **Tests.** `OnlyACompleteBackupOrAReleaseFreesPinnedStripes` and `PinsGiveWayToTheRedundancyOfLiveFiles`.
