# A restore preferred a survivor whose compacted copy was freed (L111)

- **Found by** a tester (a model), from reading the code.
- **Symptom.** A file was compacted after the backup, a replica then stopped, and the file was extended and compacted again. `restore` took that replica, and the file gave `EIO`, although the backup's stripes were pinned.
- **Cause.** Only the stripes of the backup are pinned, not their copies, and the source was chosen for the whole shard.
- **Fix.** Compaction does not raise an inode's version, so an equal version in the survivor and the backup proves equal bytes. For such a file, the restore asks the drives for the stripes of both (`FindPieces`).
  If only the backup's can be read, it imports those extents, unpins their stripes, and names the file.
- **What failed.** A changed file was also given the backup's version if all of its later stripes were missing on more members than they had parity pieces. A tester (a model) lost the later writes of 14 of 60 files to that, before any release:
  a rebuild had swapped out three silent servers, which still had the pieces. That rule is gone.
- **Cost.** A restore reads a survivor once more, or twice if files were compacted, and holds their extents in memory. Servers of earlier releases lack the method, and get the earlier behaviour.
- **Tests.** `BackupPinTest`: `AFileThatWasCompactedTwiceIsRestoredBesideALaggingSurvivor`, `TheNextBackupFreesTheStripesThatAFileTookFromTheBackup` and `AFileKeepsTheReadableBytesThatOnlyTheSurvivorHas`, which ends in an expected failure. `SilentHolderTest` has the tester's case.
- **Open.** A file that changed between the backup and the survivor keeps the survivor's version with its `EIO`. The backup's version could lose bytes that are readable, or on silent drives.
  Taking only the missing range from the backup could return overwritten bytes: no record tells whether a copy has the bytes of a pinned stripe.
  Pinning the copies too would keep up to 8 MiB for each compaction of a growing file, which can be every 30 s. The pins survive the restore, so a second one without those replicas returns the file.
