# A file that another mount rewrote was read as zeros

- **Found by** the client tester (a model).
- **Symptom.** `sendfile`, or `read` through the page cache, returned the file's old length with only zeros, in about 1 of 40 rewrites with `O_TRUNC`.
- **Cause.** The recall drops the pages before the truncation, but the kernel's size falls only with the later announcement. A page that was read in between
  got a short reply. `fuse_read_update_size` ignores that if the attributes' version has moved, and the kernel pads the page up to its size.
- **Fix.** The mount lowers the kernel's size before a short reply to a read of pages.
- **Regression**, found by the tester of the fixes (a model). That wait deadlocked if the size rose again while the lowering thread waited for the page being read. An attempt
  now ends when its thread waits for a page: `test_remote_truncations_of_appended_and_mapped_files_do_not_deadlock`.
- **Still open.** A mount that cannot lower the size, and the other cases of [a stale cached size](cached-size-is-stale.md).
- **Test.** `AShortReadOfPagesEndsOnlyAfterTheCachedSizeHasFallen`.
