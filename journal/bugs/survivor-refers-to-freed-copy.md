# A restore preferred a survivor whose compacted copy was freed (L111)

- **Found by** a tester (a model), from reading the code.
- **Symptom.** A file was compacted after the backup, a replica then stopped, and the file was extended and compacted again. `restore` took that replica, and the file gave `EIO`, although the backup's stripes were pinned.
- **Cause.** Only the stripes of the backup are pinned, not their copies, and the source was chosen for the whole shard.
- **Fix.** For each file that the survivor shows as compacted, the restore asks the drives for the stripes of both versions (`FindPieces`). If the survivor's are freed, it imports the backup's extents and unpins their stripes.
  Compaction does not raise an inode's version, so an equal version proves equal bytes. A file with another version goes back to the backup only if every drive of a working manager's map shows that all of its later stripes are freed. The command names it.
- **What failed.** The first version called a stripe freed only if no drive had a piece. But the survivor's own server has missed the deletion, and keeps its pieces.
  The second called it freed if more members than parity pieces lacked it. A tester (a model) lost the later writes of 14 of 60 files to that, before any release: a rebuild had swapped out three silent servers, which still had the pieces (`AFileKeepsTheLaterVersionThatSilentServersHave`).
- **Cost.** A restore reads a survivor once more, or twice if files were compacted, and holds their extents in memory. Servers of earlier releases lack the method, and get the earlier behaviour.
- **Tests.** `BackupPinTest`: `AFileThatWasCompactedTwiceIsRestoredBesideALaggingSurvivor`, `AFileWhoseLaterVersionWasFreedGetsTheVersionOfTheBackup` and `AFileKeepsTheReadableBytesThatOnlyTheSurvivorHas`.
- **Open.** A file that changed between the backup and the survivor, and of which some later stripe may be readable or on a silent drive, keeps the survivor's version with its `EIO`. The backup's version would lose those bytes.
  Taking only the missing range from the backup could return overwritten bytes: no record tells whether a copy has the bytes of a pinned stripe.
  Pinning the copies too would keep up to 8 MiB for each compaction of a growing file, which can be every 30 s. The pins survive the restore, so a second one without those replicas returns the file.
