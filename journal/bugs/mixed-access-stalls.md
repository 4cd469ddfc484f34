# Truncations, appends and mappings of one file stall each other (open)

- **Found by** the client tester's random workloads (a model).
- **Symptom.** Calls wait 2 s at a time, up to 10 s in all, without a fault. No data is wrong.
- **Cause** (by reading). Two waits end only at `kMaxUninterruptibleGap`: that for a thread to apply its reply, while it waits for a page whose read needs a raised
  size, and the hold of a write that cannot be inspected, such as `sendfile`'s, while its thread waits for a lock.
- **Fixed:** io_uring appends of two mounts beside `utimes` or `fsync` on one, found by the tester of the fixes. Both waits were for a thread that waited for the
  inode's lock. A request under that lock now ends them: it shows that an earlier SETATTR has been applied, and that no other write can continue.
  `test_a_call_that_locks_the_inode_stalls_no_asynchronous_append`.
- **Measured** afterwards, from the kernel's stacks in four runs: the `sendfile` thread always waited in `invalidate_inode_pages2_range` for a page of its own target, whose read
  waited for its hold. The page fault of a call that does continue looks the same in `wchan`.
- **Not fixed.** The thread's state does not tell which page or lock it waits for, and ending either wait early can lose stores or tear a block.
- **Tests.** `test_truncations_appends_and_mappings_do_not_stall_each_other`, an expected failure.
  `test_a_call_that_locks_the_inode_stalls_no_asynchronous_append` replaces the expected failure for `utimes`. It has the same limit of 1.9 s, but makes 40 appends instead of running for 4 s.
