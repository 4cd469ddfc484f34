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

The other callers of `write_extent` and `discard_range` store the record.

**Files that a released version has damaged** stay damaged. `fsck` now has each shard look up the stripe of every extent, with the new call `ListDanglingExtents`, and names the file
if that stripe is released. Each page is one instant of the shard, so writers cause no false report. That costs one lookup for each inode and extent, and a shard of an
earlier version gives `fsck` an error. A file is not named if its only damage is the zeros, or if other extents still keep the source stripe.

**Tests.** `CompactionTest.AnOverwriteWhoseCoveredExtentsAreNotErasedYetSurvives`, `FileSystemCheckTest.AFileWhoseStripeWasReleasedIsUnavailable`.
