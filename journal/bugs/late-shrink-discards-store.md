# A shrink that was applied late discarded stores and zeroed a write (L24)

- **Found by** a tester (a model).
- **Symptom.** Another mount shrank a file and wrote it again, beside `stat` calls on a busy processor. Later stores were lost, or 3,995 bytes of that write became zeros. `msync` succeeded.
- **Cause.** The thread whose reply lowers the kernel's size then zeroes the last page and drops the later ones. With writable pages the mount raised the size without waiting for it, because it may wait for a page whose read waits for the raise.
- **Fix.** The raise always waits for such threads. A read that blocks one is answered under the old size, to which the kernel limits its write-back, and the page is dropped before the size grows. The other client's write has not returned by then.
  If a timeout has ended that wait, the fault gets `SIGBUS` instead of a page that the thread could still change.
- **Cost.** An extension just after a shrink waits for those threads on mounts with writable pages too.
- **Rejected.** Failing every such fault: plain uses of a mapping died of `SIGBUS`.
- **Test.** `test_a_stat_that_returns_late_after_a_shrink_discards_no_store_and_zeroes_no_write`.
