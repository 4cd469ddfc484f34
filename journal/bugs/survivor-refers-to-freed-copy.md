# A restore prefers a survivor whose compacted copy was freed (L111)

- **Found by** a tester (a model), from reading the code.
- **Symptom.** A file was compacted after the backup, a replica then stopped, and the file was extended and compacted again. `restore` took that replica, and the file gave `EIO`, although the backup's stripes were pinned.
- **Cause.** Only the stripes of the backup are pinned, not their copies.
- **Open.** No source is better for every file. The backup loses all later files of the shard, and the backup's version of one file loses its later segments, which are readable.
  Taking only the missing range from the backup could return overwritten bytes: no record tells whether a copy has the bytes of a pinned stripe.
  Pinning the copies too would keep up to 8 MiB for each compaction of a growing file, which can be every 30 s. The pins survive the restore, so a second one without those replicas returns the file.
- **Test.** `AFileThatWasCompactedTwiceIsRestoredBesideALaggingSurvivor`, an expected failure.
