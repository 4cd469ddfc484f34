# A lost lock failed a process that had never held it

- **Found by** the tester of the late fixes (a model). The `O_PATH` variant was a lead of the tester of the mount's fixes (a model).
- **Symptom.** A process that had the locked file open got `EIO` for changes, and `SIGBUS` in a mapping of another file. Its descriptor had been opened by a thread
  that had exited, or with `O_PATH`.
- **Cause.** The mount kept the thread id of each open, and resolved it only at the loss. An `O_PATH` descriptor has no open at all. Either looked inherited.
- **Fix.** The mount records the process id before it replies to the open, and does not count `O_PATH` descriptors.
- **Cost.** One read of `/proc` for each open of a file.
- **Variant**, found by the tester of the last fixes (a model). A descriptor with the same inode number on any other FUSE mount looked inherited too. Only those of
  the mount's own device now count.
- **Tests.** `test_a_process_with_its_own_descriptor_of_a_file_with_a_lost_lock_is_no_holder` and
  `test_a_process_that_has_a_file_with_a_lost_lock_open_on_another_mount_is_no_holder`.
