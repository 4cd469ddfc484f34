# A restore prefers a survivor whose compacted copy was freed (L111)

- **Found by** a tester (a model), from reading the code.
- **Symptom.** A file was compacted after the backup, a replica then stopped, and the file was extended and compacted again. `restore` took that replica, and the file gave `EIO`, although the backup's stripes were pinned.
- **Cause.** Only the stripes of the backup are pinned, not their copies.
- **Open.** No source is better for every file. The backup loses all later files of the shard, and the backup's version of one file loses its later segments, which are readable.
  Taking only the missing range from the backup could return overwritten bytes: no record tells whether a copy has the bytes of a pinned stripe.
  Pinning the copies too would keep up to 8 MiB for each compaction of a growing file, which can be every 30 s. The pins survive the restore, so a second one without those replicas returns the file.
- **A reverted attempt.** The restore asked the drives for the stripes of both versions of each compacted file, and imported the backup's extents if the survivor's were gone. It passed the test below. A tester (a model) broke both of its rules before any release:
  - A changed file went back to the backup if all of its later stripes seemed freed. But silent former members, or servers that a restored manager does not know, may have them: 14 of 60 files lost confirmed writes. `SilentHolderTest` has that case.
  - A file with the same inode version in both has the same bytes. But its copy is also freed if a user has overwritten it since the survivor's state. It then returned its old bytes with a clean `fsck`, where it had given `EIO`. The drives do not show why a stripe was freed.
- **Test.** `AFileThatWasCompactedTwiceIsRestoredBesideALaggingSurvivor`, an expected failure.
- **Since release 0.6.0,** [`restore --prefer-backup`](../silence-in-recoveries.md#l111-stays-open) replaces deleting the replicas.
