# A read through the page cache cut a new block at the old size, ended early or failed (L63, and E42 and L51 in part)

- **Found by** a tester (a model) who checked recorded histories.
- **Symptom.** With `readonly_mmap`, 20 to 60% of the reads beside an extending overwrite returned the new bytes with the old length. Beside truncations, reads ended at the last page boundary, or gave `EINTR` or `EIO`.
- **Cause.** The kernel bounds the call by the size at its start, and the mount let size and pages change during it. It also failed a READ that blocked a thread which had changed the size.
- **Fix.** [The size stays fixed during each call](../cached-reads.md), which gets a snapshot of the last block. A truncation waits for the calls before the kernel blocks size changes.
- **Cost.** Each cached `read` reads two or three files in `/proc`. With one of them, a tester measured 33,000 instead of 53,000 random reads a second, in one run on a loaded machine. The first call that reaches the last block of a version fetches it once more. A size change waits for the running calls, for at most 100 ms.
- **Test.** `test_cached_reads.py`. Its checks of versions failed on release 0.5.0.
