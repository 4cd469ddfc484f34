# Stores to a mapping are lost on a full cluster (open)

- **Found by** a fault tester (a model).
- **Symptom.** The write-back gets no space. `msync`, `fsync` and `close` fail with `ENOSPC`, and the stores are gone.
- **Cause.** Stripes are immutable, so an overwrite needs space. `fuse_page_mkwrite` sends no request, so a store cannot be refused, and `fuse_writepage_end` does not repeat
  a failed write-back (fs/fuse/file.c of Linux 6.12).
- **Tried:** write-backs without credit, on the assumption that compaction returns the space of overwritten bytes. It does not below a third of dead bytes. On a full cluster of six servers,
  stores to a fifth of a written 64 MiB file kept 27 MB beyond the budget after 15 s. That is 6.9% of the raw capacity, taken from the reserve for rebuilds, and more than the 4 points
  after which drives refuse the writes that other clients have had accepted. Stores to holes would have no bound at all. The patch was dropped.
- **Rejected** without a trial. Failing page faults on a full cluster: a READ does not tell a load from a store, so readers with an `O_RDWR` descriptor would get `SIGBUS`. Delaying the reply
  until there is space: a recall waits for it, and then revokes the lease, which loses the stores too.
- **Test.** `test_stores_to_written_pages_survive_on_a_full_cluster`, an expected failure.
