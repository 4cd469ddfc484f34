# A recovery purged a tree that had left the trash

**Found by** a tester (a model).

**Symptom.** A tree was in the trash at the backup, and was restored afterwards. Seconds after the root's shard was restored, it was purged with its newer files, and `fsck` exited 0.

**Cause.** The purger applied the backup's deletion time and retention at once. The repair also moved the directory back into the trash, although its inode on a surviving shard showed that it had left.

**Fix.** A recovery [restarts every retention](../trash-retention.md) and prints the entries, and nothing expires until `fsck` has run. A directory that a rolled-back name would return to the trash gets
the name that its inode has, or one in `lost+found`.

**Cost.** After a recovery, the trash keeps its space for up to one more retention, unless it is purged.

**Test.** `TrashRecoveryTest.ATreeThatHasLeftTheTrashSinceTheBackupIsNotPurged` and `ATreeWhoseFormerNameIsTakenGoesToLostAndFound`.
