# Stores to a mapping were lost on a full cluster (L25)

- **Found by** a fault tester (a model).
- **Symptom.** The write-back gets no space. `msync`, `fsync` and `close` fail with `ENOSPC`, and the stores are gone. No call fails if `close` precedes the stores.
- **Cause.** Stripes are immutable, so an overwrite needs space. `fuse_page_mkwrite` sends no request, so a store cannot be refused, and `fuse_writepage_end` does not repeat
  a failed write-back (fs/fuse/file.c of Linux 6.12).
- **Tried:** write-backs without credit, on the assumption that compaction returns the space of overwritten bytes. It does not below a third of dead bytes. On a full cluster of six servers,
  stores to a fifth of a written 64 MiB file kept 27 MB beyond the budget after 15 s. That is 6.9% of the raw capacity, taken from the reserve for rebuilds, and more than the 4 points
  after which drives refuse the writes that other clients have had accepted. Stores to holes would have no bound at all. The patch was dropped.
- **Fix.** The read of a page that can become dirty reserves its space, and fails without it (`StoreCredit`). A write-back that gets no new credit uses that reservation, and all writable pages are then dropped, so that
  further stores fault. They are also dropped when the manager reports almost no unreserved space: idle credit would make other writers wait for 26 s and get `EIO`.
- **Cost.** A READ does not tell a load from a store, so on a full cluster loads raise `SIGBUS` too in a mapping of an `O_RDWR` descriptor. The first fault asks the manager for credit. After an upgrade, the earlier program's credit lapses only after 25 s.
- **Second fix.** The reservation ends at 1 GiB for each mount, because the kernel reports no eviction, and pages that are read while the manager does not answer for 0.5 s have none. Their write-backs still failed, or waited
  for credit until the shard fenced the mount. Now no write-back fails or waits for over 1.5 s: it is stored without credit. Unlike in the dropped patch, that is bounded, because the mount then drops its writable pages, and after 16 MiB reads none without credit.
  A tester (a model) found how such pages arise with a running manager: while a write waits for space, the client's calls are up to 1 s apart. A read that times out on exhausted space therefore now waits for an answer.
  If the drives refuse those stripes, the stores stay buffered like other writes.
- **Test.** `test_full_cluster_stores.py`, `StoreCreditTest.AStoreToAPageThatWasReadWithoutAManagerSurvivesInAFullCluster`.
