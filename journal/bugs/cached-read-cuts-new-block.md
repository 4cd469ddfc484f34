# A read through the page cache cut a new block at the old size, ended early or failed (L63, E42, and L51 for `read`)

- **Found by** a tester (a model) who checked recorded histories.
- **Symptom.** With `readonly_mmap`, 20 to 60% of the reads beside an extending overwrite returned the new bytes with the old length. Beside truncations, reads ended at the last page boundary, or gave `EINTR` or `EIO`.
- **Cause.** The kernel bounds the call by the size at its start, and the mount let size and pages change during it. It also failed a READ that blocked a thread which had changed the size.
- **Fix.** [The size stays fixed during each call](../cached-reads.md), which gets a snapshot of the last block. A truncation waits for the calls before the kernel blocks size changes.
- **Cost.** Each cached `read` reads one file in `/proc`, and the first one of a version asks for the extents of the last block. A size change waits for the running calls, for at most 100 ms.
- **Test.** `test_cached_reads.py`. Its first six tests failed on release 0.5.0.
