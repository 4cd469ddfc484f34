# A mount read the bytes that it was truncating

- **Found by** a tester (a model).
- **Symptom.** Another client saw the new size, and for up to 3 s more the truncating mount returned the removed bytes from its page cache.
- **Cause.** Its pages were dropped only at the reply, which waits for the other mounts that have the file open.
- **Fix.** The pages from the new size on are dropped before the request. Their reads wait until the kernel has the new size.
- **Cost.** One notification, if such pages are cached.
- **Test.** `test_a_truncation_that_waits_for_a_watcher_leaves_no_removed_page`.
