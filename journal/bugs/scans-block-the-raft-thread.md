# Backups, snapshots and compactions made a shard change its leader (E20, partly open)

- **Found by** reading the code (a model), and reproduced in the simulator.
- **Cause.** They read pages of 1 MiB, or the stripes of a whole segment, on the thread of all Raft replicas. On a slow metadata disk its heartbeats stopped.
- **Fix.** A store's snapshot is read on a worker thread. A prefetch would not do, because those scans bypass the block cache. The planning of a compaction is prefetched.
- **Cost.** Those reads share the four workers of the prefetches.
- **Open.** A new leader still loads its tables on the thread. Prefetching them was rejected: a leader with a slow or hung disk would keep its heartbeats and serve nobody, whereas now a replica with a faster disk takes over.
- **Tests.** `ColdStoreTest.AnExportCausesNoElection`, `ThePlanningOfACompactionCausesNoElection` and `CompactedColdStoreTest`. `ColdStoreKnownIssueTest` is an expected failure.
