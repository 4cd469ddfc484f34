# Small updates of one file stalled every replica (E170)

- **Found by** a tester (a model), on real processes without a fault.
- **Symptom.** A process repeatedly rewrote a file of 4 MB and then changed 8 bytes in each of its 10,000 records. From about the fifth round, calls on other files took 4 to 16 s, and the shard and the manager lost their leaders.
- **Cause.** [The fix of the same stall in commits](rewrite-scans-tombstones.md) covered only the store's own scans. After a read from the disk, each commit first has a dry run, whose reader stepped over all tombstones for each of its 2,048 extents.
  Tombstones in memory need no disk, so that ran on the control thread. It had over 80% of the samples of a profile.
- **Fix.** The reader of a prefetch scans through an `EmptyRangeCache` too. It has its own, because it runs on other threads and may miss keys.
- **Remains.** Each prefetch steps over the tombstones of its range once. With 40,000 records, which had stopped the cluster for 6 minutes, the longest unrelated call of 19 rounds took 6.0 s at a load average of 100 on 32 cores.
  That no longer grew with the rounds, and there was one election.
- **Test.** `TombstoneTest.APrefetchStepsOverEachTombstoneOnlyAFewTimes`.
