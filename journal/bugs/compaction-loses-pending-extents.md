# Compaction destroyed synced data that had overwritten a fragmented range

**Found by** the history tester (a model), without any fault. 0.2.0 and 0.2.1 have the bug.

**Symptom.** A large write covered over 1,024 extents while the shard was erasing another file's. After the compaction, reads gave zeros or `EIO` for good.
The status was `healthy`, and `fsck` was clean.

**Cause.** Such a write is a pending extent in the inode's record. `ReplaceExtents` never stores that record, which was right before there were pending extents.
It released the source stripe, which the stored record still named.

**Fix.** Before a copy, the leader continues the file's discard until no source is pending. A stored extent never becomes pending again, and the
command's budget covers all stored sources, so the command leaves the record unchanged. Storing the record in the command was rejected: replicas of
different releases, and replays of old logs, would then disagree.

**Cost.** The copy waits for the erasure of the covered extents, which then comes before that of other files. No format changes.

**Limits.** Files that a released version has damaged stay damaged. `fsck` does not check that each extent's stripe has a record, so it does not name them.

**Test.** `CompactionTest.AnOverwriteWhoseCoveredExtentsAreNotErasedYetSurvives`.
