# A punch discards a store into its hole (L62, now reported for whole pages)

- **Found by** a tester (a model).
- **Symptom.** A process sees the hole and stores into it while `fallocate` is still running on the same mount. The store vanished, and `msync` succeeded.
- **Cause.** `fuse_file_fallocate` excludes no page fault, and drops the range after the reply, dirty pages too.
- **Why the store cannot be kept, from reading.** `truncate_inode_pages_range` returns only once the range has no page, and a fault that waits for its READ keeps one there. So the mount must answer that READ or raise `SIGBUS`,
  and after an answer the store can come first. Only the old bytes would make that loss right, and their stripes are deleted by then.
- **Fix.** The kernel adds each dirty page that a thread drops to its `cancelled_write_bytes`. If a writable page of the hole was read during the call, the mount compares that counter, and fails the next `fsync` of each descriptor (`PunchedStores`).
- **Cost.** One read of `/proc` for each punch. A program that stores into a range while it punches it gets that `EIO` even if it never saw the hole. So does one that only loads from a writable mapping of it, if the punching thread exits or drops dirty pages of any other file within milliseconds.
  The first version needed no writable mapping for that, which a tester (a model) found: `test_a_punch_beside_loads_reports_no_loss_although_its_thread_drops_other_dirty_pages`.
- **Remains.** A partial page is zeroed in place, which no counter shows. Nor is a loss reported for a thread that the mount may not trace, or across a crash of the mount.
- **Tests.** `test_msync_reports_a_store_that_a_punch_discards_after_a_load_of_its_hole`. `test_a_punch_discards_no_store_that_follows_a_load_of_its_hole` is an expected failure.
