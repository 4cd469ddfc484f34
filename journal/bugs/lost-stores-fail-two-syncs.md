# Two `fsync` calls of a new descriptor fail after one loss of stores (E110, open)

- **Found by** a tester (a model).
- **Symptom.** After a crash of the mount has lost stores to a mapping, the first two `fsync` calls fail, not one.
- **Cause.** The successor fails the write-back of those pages. The kernel reports that to the first `fsync`, without a request. The second reaches the mount, which does not know that its loss was seen.
- **Fix.** None was built. Answering such a write-back with success would hide the loss from `sync_file_range`, and from `syncfs` on a mount without a loop device.
  Dropping the mount's own report would hide it once the kernel has evicted the inode, or one of the mount's descriptors has taken the error.
- **Test.** `test_only_the_first_fsync_of_a_new_descriptor_reports_lost_stores`, an expected failure.
