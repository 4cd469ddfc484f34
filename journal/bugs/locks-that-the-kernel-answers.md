# A lock on a directory is local, and `F_GETLK` gives a process for a description's lock (open)

**Found by** an audit of the system calls, and the client-leads tester (models).

**Symptom.** Two mounts can both `flock` one directory. `F_GETLK` gives a process id, not -1, for an open-file-description lock.

**No mount can fix either, or give an error.** In Linux 6.12:

- `fuse_dir_operations` (fs/fuse/dir.c) has neither `flock` nor `lock`. The `flock` system call and `vfs_lock_file` (fs/locks.c) then use the kernel's own
  table, and send no request.
- `convert_fuse_file_lock` (fs/fuse/file.c) passes the reply's id through `find_pid_ns` and `pid_nr_ns`, which give a live process or 0.
  `locks_translate_pid` (fs/locks.c) returns -1 only for a negative id, or for the flags of the caller's own request.

**Tests.** `test_a_lock_on_a_directory_excludes_other_mounts` and `test_a_conflicting_description_lock_has_no_process`, expected failures.
