# An asynchronous write that gets `ENOSPC` tears a block (open)

- **Found by** the tester of the late fixes (a model).
- **Symptom.** An unaligned `io_submit` of 48 MiB on a nearly full cluster fails, and leaves one block half old and half new.
- **Cause.** When a part gets `ENOSPC`, the mount stores the last bytes of the part before it. A synchronous call needs that, because its short count includes them.
- **No fix was tried**, for lack of time. Dropping those bytes would lose data if they end another call, and a request has no call id. Completing the block with a short
  reply would suit both kinds of call, but the kernel turns a short asynchronous write into `EIO`, and those bytes have no space credit.
- **Test.** `test_an_asynchronous_write_that_fills_the_cluster_tears_no_block`, an expected failure. Synchronous calls store exactly their short count:
  `test_a_vectored_write_that_fills_the_cluster_stores_exactly_its_short_count`.
