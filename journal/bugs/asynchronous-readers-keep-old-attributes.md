# Asynchronous readers hid another client's truncation and `chmod`

- **Found by** the tester of the late fixes (a model). 0.2.0 has it too.
- **Symptom.** Beside `io_submit` readers, 95% of the seeks to the end after a remote shrink were wrong, `sendfile` and `copy_file_range` returned zeros beyond the new end,
  and `access` and `open` used the old mode.
- **Cause.** Each completed asynchronous call raises the kernel's attribute version, without the inode's lock (from memory of `fuse_aio_complete`; the fix's effect agrees).
  So the kernel discarded the replies of all eight attempts to lower the size or refresh the mode.
- **Fix.** After one failed attempt, `ReadReplyDelays` delays the replies to the inode's direct reads until the awaited attempts end. Reads of pages are never delayed,
  because an attempt can wait for a locked page. Writes are [delayed too](../kernel-cache.md#lowering-a-size-with-setattr).
- **Cost.** A direct read waits for those attempts, also if writes spoil them. It waits at most 250 ms, which breaks a cycle through a recall. If every attempt takes longer, the bug can return.
- **Tests.** `test_a_truncation_is_visible_beside_asynchronous_readers` and `test_a_chmod_is_visible_beside_asynchronous_readers`. Both failed without the fix.
  With asynchronous writers instead, none of 298 seeks was wrong on root's mount.
- **Variant** without `CAP_DAC_READ_SEARCH`, where 158 of 163 seeks after a shrink were still wrong: see [user-mount-cannot-open-its-files.md](user-mount-cannot-open-its-files.md).
