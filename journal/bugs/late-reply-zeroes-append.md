# A mapping of the last page replaced synced appends by zeros

- **Found by** the client tester (a model), with and without truncations.
- **Symptom.** One client appended, while a mount stored to another byte of the last page and called `stat`, or another client truncated. Records
  became zeros in the stored file, without an error.
- **Cause.** When a reply changes the kernel's size, upwards too, `fuse_change_attributes` (fs/fuse/inode.c) later calls `truncate_pagecache` with the
  reply's size, without a lock of the inode. By then the page can have been read again with further bytes. Their zeros were written back with the next store.
- **Fix.** A lookup raises the size first, like `GETATTR`, and both reply with exactly that size. So only truncations make a reply change it. Until the
  thread of such a reply has used it, a write-back leaves out the rest of that page if it is all zeros.
- **Rejected.** Delaying the read of the page. The thread waits for that page's lock.
- **Cost.** A lookup of an open file can wait for a notification.
- **Regression**, found by the tester of the fixes (a model). A real store of zeros was left out if the thread had returned long before, but was in `msync`. Now the
  page must also have been read while the thread seemed unfinished: `test_a_store_of_zeros_after_a_truncation_is_written`. A thread that has not slept, sent a request
  or computed for 20 ms since its reply still seems so. Its system call cannot be read instead, because `execve` locks that file while it writes back.
- **Still open**, by reading. The kernel's call can also drop a store beyond the truncated size, and a store into the zeroed part makes the mount
  write all of it. Both need a truncation, an extension and a store before that thread has run. No fix was tried, because neither was reproduced.
- **Test.** `test_a_stat_that_returns_late_zeroes_no_append`.
