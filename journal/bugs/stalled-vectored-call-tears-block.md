# A stalled asynchronous call of many vectors tore a block (L14, partly open)

- **Found by** a tester (a model).
- **Symptom.** An `io_submit` write of over 256 vectors waited 3 s for a page of its buffer, and another mount read a block that was half new. Such a read returned two versions of a block.
- **Cause.** The kernel splits a call after 256 vectors, and the request looks like a whole small call. The mount acknowledged it, and locked its last block for 2 s.
- **Fix for writes.** The mount first waits until the thread sleeps or sends another request. While it waits for a page in a submission that may continue, the request waits too, without a lock. After 10 s, or if the thread is killed, it ends before the split block with `EIO`.
- **Fix for reads.** When the lock times out, the mount keeps the bytes of the block that it has returned. The thread's next request fails if they have changed.
- **Regressions**, found by the tester of the fixes (a model). A worker of io_uring that briefly waited for the buffer of its next write failed 34 of 20,000 plain writes: `AWorkerThatGetsItsPageAndThenSleepsHasEndedItsWrite`.
  A thread that was blocked in an unrelated call got `EIO` from its next read, so the bytes are kept only if its call can be a read.
- **Rejected.** Reading the submission queue for each unaligned write, which a tester measured at 5,000 instead of 20,000 writes a second. Taking the next bytes from an entry of io_uring, which can be that of an earlier call.
- **Cost.** A 1,000-byte write through io_uring took 84, 137 and 160 µs instead of 127, 138 and 96, which is within the noise at a load average of 97. By reading, a lone unaligned `O_DIRECT` write of a thread that never sleeps waits for 5 ms of that thread's processor time.
- **Tests.** The three `small_vectors` tests in `test_split_calls.py`.
- **Open.** `fuse_write_in` has no call length. If the thread cannot be traced, or waits for the reply before it sends the next part (`splice`, a 32-bit `writev` [on ARM](32-bit-calls-are-misread.md), and before the kernel sent them asynchronously, submissions without `O_DIRECT`), the first part must be acknowledged like a whole call.
  Failing all such writes broke `cp`. An `O_SYNC` part must also be durable although the next one may be queued. `test_a_stalled_untraced_write_of_small_vectors_tears_no_block` is an expected failure.
