# Two `fsync` calls of a new descriptor fail after one loss of stores (E110)

- **Found by** a tester (a model).
- **Symptom.** After a crash of the mount has lost stores to a mapping, the first two `fsync` calls fail, not one.
- **Cause.** The successor fails the write-back of those pages. The kernel reports that to the first `fsync`, without a request. The second reaches the mount, which does not know that its loss was seen.
- **Fix.** The mount records the loss and answers the write-back with success, so only its own requests report it. Dropping its own report instead would hide the loss once the kernel has evicted the inode.
- **Cost.** `sync_file_range` sends no request, and no longer reports the loss. It promises no durability.
- **Remains.** The write-back still fails on a mount without a loop device, whose `syncfs` sends no request, and if it was in progress at the crash.
- **Test.** `test_only_the_first_fsync_of_a_new_descriptor_reports_lost_stores`. Expected failure: `test_lost_stores_fail_one_fsync_of_a_new_descriptor_without_a_loop_device`.
