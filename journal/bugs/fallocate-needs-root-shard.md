# fallocate needed the root's shard, and counted data outside its range (E140, L120)

- **Found by** the history tester and the connector tester (models), as leads.
- **Symptom.** In a volume, `fallocate` on a healthy shard failed after 25 s while the root's shard had no quorum (E140). It accepted a hole that exceeded the byte limit or the free space, if the file had as much data elsewhere (L120).
- **Cause.** It read the quota through `statvfs`, which asks the root's shard. It estimated the holes from the file's block count.
- **Fix.** If the root's shard is silent for 2 s, it asks the file's shard for the rest of its share, which is what limits writes then. A range that does not fit as a whole has its extents counted.
- **Cost.** `GetShardUsage` has two new fields. With a leader of an earlier release, the call still waits for the root's shard.
- **Not a bug.** `ZERO_RANGE` gives `EDQUOT` only for its holes, which include the part beyond the end of the file.
- **Tests.** `QuotaOutageTest.AnAllocationOnAnotherShardDoesNotNeedTheRootsShard`, `QuotaTest.AnAllocationCountsOnlyTheDataInItsRange`.
