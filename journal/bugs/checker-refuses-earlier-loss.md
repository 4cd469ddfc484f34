# The history checker refused the documented report of an earlier loss (E58)

**Found by:** the sweep of release 0.4.0, in seed 911071. A tester (a model) diagnosed it, and a developer (a model), who wrote neither the checker nor the change, confirmed that from a replay of 0.4.1.

**Symptom:** An `fsync` gave `EIO` 10 s after its client's outage had ended.

**Cause:** The checker was wrong. Client 2 was cut off from the drives from 1001.92 to 1031.55. Its `fsync` of handle 3 timed out at 1028.89 with the writes still buffered, and the shard revoked their lease at 1028.93.
No later call used that handle. Handle 35 was opened at 1036.84. Its first `fsync` reported the loss, as [posix.md](../../docs/user/posix.md) promises, and its second succeeded. The checker allowed only the failures of handles that were open in an outage.

**Fix:** It also allows `EIO` from the first `fsync` of a file after one through another handle of the same client has timed out. The proposed rule ignored the successful calls in between, and so would have excused
one false error at any later time. The reviewer narrowed it.

**Seed 152** at commit fea3bb7d failed under that rule. A third developer (a model) replayed it. The `close` of handle 3 timed out at 1027.6, and its writes were lost at 1034.8.
Three `O_SYNC` writes and two closes of later handles succeeded, and then the first `fsync` reported the loss, as promised. The history called all of these a sync, so the checker
took that `fsync` for the sixth. The simulation now marks closes and synchronous writes. They no longer count as the first `fsync`, and may no longer report such a loss themselves.
With that change, the seed passes with the same trace hash. `dcfs bench faults` does not mark them.

**Seed 8100223** at commit 06d8f0a1 had no timeout. Client 4 wrote through handle 2 at 1001.8, was cut off from the drives, and was rightly fenced at 1027.1. Its reads and writes failed,
but it called neither `fsync` nor `close` on that handle, so the first `fsync` of handle 41 reported the loss at 1036.0, as promised. The checker now also allows that: the first `fsync` of a handle, if an earlier
write of its client was unsynced in an outage of that client in which another one needed the file, and no sync or truncation to 0 came between. The seed passes with the same trace hash.

**Test:** `HistoryCheckerTest.OnlyTheFirstReportOfAnUnsyncedWriteOfAFencedClientIsAllowed`, `HistoryCheckerTest.OnlyTheNextSyncMayReportALossThatFollowsATimeout`, `HistoryCheckerTest.ACloseNeitherReportsNorHidesALossThatFollowsATimeout`.
