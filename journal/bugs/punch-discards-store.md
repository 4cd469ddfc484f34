# A punch discards a store into its hole (L62, open)

- **Found by** a tester (a model).
- **Symptom.** A process sees the hole and stores into it while `fallocate` is still running on the same mount. The store vanishes, and `msync` succeeds.
- **Cause.** `fuse_file_fallocate` excludes no page fault, and drops the range after the reply, dirty pages too.
- **Why the store cannot be kept, from reading.** `truncate_inode_pages_range` returns only once the range has no page, and a fault that waits for its READ keeps one there. So the mount must answer that READ or raise `SIGBUS`,
  and after an answer the store can come first. Only the old bytes would make that loss right, and their stripes are deleted by then.
- **Tried** in 29d14e69, and reverted: making the loss an error. The kernel adds each dirty page that a thread drops to its `cancelled_write_bytes`, so the mount compared that counter and failed the next `fsync`. In a tester's run, that reported all 424 losses.
  But the counter covers all file systems, and can be read only some time after the call. A thread that punched beside loads and then deleted a local scratch file got `EIO` in 191 of 200 rounds without any store, and requiring a writable mapping only narrowed that.
  Some stores that were kept were reported too. A partial page is zeroed in place, which no counter shows.
- **Test.** `test_a_punch_discards_no_store_that_follows_a_load_of_its_hole`, an expected failure.
