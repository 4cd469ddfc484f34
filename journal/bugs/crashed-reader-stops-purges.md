# A crashed client with many cached files stopped all purges of a shard

**Found by** the tester of the core fixes (a model).

**Symptom.** After a client that had cached over 16,384 files of a shard was killed, no deleted file of that shard was purged for 5 minutes,
even one that was created later. Rotating checkpoints gave `ENOSPC`.

**Cause.** The fix for [purged open files](open-unlinked-file-purged.md) records an exposure for each revoked read lease. When the table
overflowed, the session counted as having opened every possible inode id.

**Fix.** An expired session keeps its exposures exactly. For a live session, an overflow covers only the ids up to the largest exposed one.

**Cost.** The leader keeps one map entry per revoked lease until the session renews or closes. A client that crashes right after an overflow
still keeps all older files of the shard for 5 minutes.

**Test.** `OpenOrphanTest.ACrashedClientWithManyReadLeasesKeepsNoOtherFile`.
