# A recovery made trash entries unreachable

**Found by** a tester (a model).

**Symptom.** After the restore of one shard, directories that had moved into or out of the trash were in no listing, and still counted toward the quota. `fsck` exited 0.

**Cause.** The repair of a directory's parent rewrote its entry without the `TrashRecord`, and leaders ignore such an entry. `fsck` did not look at names.

**Fix.** The repair keeps the stored entry. `fsck` runs the recovery's audit and repairs in both modes, and the audit moves an entry without a record to `lost+found`.
At first it also removed the names that led to a shard which a recovered manager did not know yet. It now fails instead (`ForgottenShardTest.FsckKeepsTheEntriesThatLeadToIt`).

**Cost.** `fsck` reads all entries and inodes from consistent snapshots, as a backup does. It needs 8 bytes of memory for each file, and every directory's name.

**Test.** `TrashRecoveryTest.AnEntryExpiresOnlyAfterFsckAndAWholeRetentionSinceTheRecovery` and `FsckRepairsAnEntryWithoutARecordAndAnInodeWithoutAName`.
