# An unmount hung beside a read-ahead (E122)

- **Found by** a developer (a model), once, in the teardown of `test_the_credit_for_loaded_pages_blocks_no_other_writer` on Linux 7.3.
- **Symptom.** `fusermount3 -uz` and the mount hung until the mount was killed.
- **Cause** (from the stacks). An invalidation waited for a page whose READ was in progress, and held the connection's `killsb` lock. A read-ahead does not keep a file system mounted, so the unmount began, and waited for that lock.
  All later notifications then waited too, including one from the event loop, which had to answer the READ.
- **Fix.** A close waits while a READ through its descriptor overlaps an invalidation in progress. The descriptor keeps the file system mounted until then.
- **Rejected.** Sending all notifications from other threads: the READ itself can need one, to make room for its credit.
- **Cost.** In an outage, such a close waits as long as its read.
- **Later.** A mapping that outlives its descriptor ends without a request, and needed [a second fix](unmount-waits-for-mapping.md).
- **Test.** `test_a_close_leaves_no_invalidation_waiting_for_its_read_ahead`.
