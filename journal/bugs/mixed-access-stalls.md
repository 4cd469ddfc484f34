# Truncations, appends and mappings of one file stall each other (open)

- **Found by** the client tester's random workloads (a model).
- **Symptom.** Calls wait 2 s at a time, up to 10 s in all, without a fault. No data is wrong.
- **Cause** (by reading). Two waits end only at `kMaxUninterruptibleGap`: that for a thread to apply its reply, while it waits for a page whose read needs a raised
  size, and the hold of a write that cannot be inspected, such as `sendfile`'s, while its thread waits for a lock.
- **Fixed:** io_uring appends of two mounts beside `utimes` or `fsync` on one, found by the tester of the fixes. Both waits were for a thread that waited for the
  inode's lock. A request under that lock now ends them: it shows that an earlier SETATTR has been applied, and that no other write can continue.
  `test_a_call_that_locks_the_inode_stalls_no_asynchronous_append`.
- **Fixed:** a page fault or `sendfile` after an unaligned `sendfile` or `copy_file_range` to that file, which took 2 s even in a single thread. The thread waited for a page whose read waited
  for its own hold, and that looked like a page fault of the call. While others wait for a hold, the mount now reads the thread's system call. A fault outside any call ends the hold. So does
  a splice while the held block's page is being read, because `fuse_direct_io` would wait for that page before the next part. That costs a read of `/proc` every 5 ms of such a wait.
  `test_the_cached_pages_of_a_file_do_not_wait_for_the_end_of_an_earlier_sendfile`, whose three cases failed without the fix.
- **Not fixed:** mounts that may not trace the caller, and a cycle through the other mount. The expected failure failed in 3 of 6 runs, against every run before. In the one stall whose stacks were read,
  the next `sendfile` waited for a page outside the held block, whose read presumably waited for the other mount, and that for the hold. Ending the hold for any page read of the file would tear
  the block of a call that only waits for its source. The wait for a reply to be applied is unchanged, because ending it early can lose stores.
- **Tests.** `test_truncations_appends_and_mappings_do_not_stall_each_other`, an expected failure.
  `test_a_call_that_locks_the_inode_stalls_no_asynchronous_append` replaces the expected failure for `utimes`. It has the same limit of 1.9 s, but makes 40 appends instead of running for 4 s.
