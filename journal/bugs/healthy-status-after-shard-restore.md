# After the restore of a shard alone, the status was `healthy` with unreadable files

- **Found by** the tester of the storage fixes (a model).
- **Symptom.** Files that were deleted since the backup returned without pieces. `fsck` named them, but the status counted no unavailable stripe.
- **Cause.** The manager searched for stripes without any piece only in groups with three restarted or unreachable members. A recovery of the manager counts as a restart of every drive, but that of a shard does not.
- **Fix.** Before it records a shard's recovery, the manager marks every group for that search.
- **Cost.** The health is at best `degraded` until one piece of each stripe has been looked up, as after a power cut.
- **Test.** `EmptyGroupTest.StatusCountsTheDeletedStripesOfAShardThatIsRestoredAlone`.
