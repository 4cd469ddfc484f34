# A user's mount kept old sizes and modes

- **Found by** the client tester and the tester of the late fixes (models).
- **Symptom.** After another client's shrink, `sendfile` padded with zeros and `FIONREAD` gave the old size. Beside asynchronous readers so did `SEEK_END`. `utimes` dropped
  mapped pages. A mount that was unmounted lazily had the same faults.
- **Cause.** All of these need a call of the mount on its own file, and `open_by_handle_at` needs `CAP_DAC_READ_SEARCH` and a path to the mount.
- **Fix.** `InodeOpener` then opens `/proc/PID/fd/N` of a process that has opened the file. That needs only `PTRACE_MODE_READ`, which Yama does not restrict, and sends no request.
  In the tester's script, with a dumpable process, none of 312 seeks was wrong.
- **Rejected as the first choice.** A hidden name that the mount looks up. A lookup takes the directory's lock, whose owner may wait for the client that waits for the size, and its reply changes
  the attributes that the mount wants to read.
- **Cost.** Such a mount [scans the openers' `fdinfo`](descriptor-scans-are-quadratic.md), and its shrinks now take as long as on root's mount.
- **Variant.** A descriptor can outlive its opener, so the mount then searches all processes: `test_a_detached_mount_follows_a_truncation_of_a_file_whose_opener_has_exited`, which failed before.
  A descriptor of the mount's own root would avoid the search, but make each `umount` fail.
- **Variant.** If no dumpable process has a descriptor of the file, the mount looks up such a name after all. It has 256 bytes, so no entry can have it, and its reply is the refresh.
  The mount does not wait for a lookup that is blocked on the root directory's lock. A detached mount has no path. There a short read of pages lowers the size (`fuse_read_update_size`), which the mount's own
  futile invalidation of the attributes used to prevent. `test_the_cached_size_follows_a_truncation_on_a_mount_that_cannot_read_descriptors` was an expected failure.
- **Tests.** `test_the_cached_size_of_an_unprivileged_mount_follows_a_truncation`, `test_a_detached_mount_follows_a_truncation` and
  `test_seek_end_follows_a_truncation_beside_asynchronous_readers_on_an_unprivileged_mount`, which were expected failures.
