# A failed asynchronous write truncated another mount's synced data

- **Found by** a fault tester (a model).
- **Symptom.** An io_uring write got `ENOSPC`, and the 8 MiB that another mount had synced to the file were gone.
- **Cause.** After such a failure the kernel truncates the file to its cached size. `TruncationGuard` refused that only for descriptors that
  had used `O_DIRECT`.
- **Fix.** It guards every writable descriptor, and the cached size follows other mounts ([kernel-cache.md](../kernel-cache.md#sizes)).
- **Specified behaviour.** The parts that succeeded stay, so a write that returns `ENOSPC` can extend the file.
- **Tests.** `test_a_failed_asynchronous_write_keeps_the_data_of_another_mount`. It fails the write with `EFBIG` and `EFAULT`, with and
  without `O_DIRECT`.
- **Why.** `fuse_aio_complete` (fs/fuse/file.c) reports the error of any part for the whole call. A short count is
  impossible too: `fuse_get_res_by_io` turns it into `EIO` for a write. The kernel's truncation after the failure is the only undo. It cannot be trusted, because another
  client may have appended since the last part, and a request has no call id with which to reserve the space of all parts first. write(2) leaves the range of a failed direct write undefined.
  Accepting that truncation while this mount has kept its lease on the end of the file was not tried: a mistake in it would delete synced data.
- **Variant**, found by the client tester (a model). An earlier `getxattr` of `security.capability` passed for the start of an `ftruncate`, if the write failed before
  its first request. The guard now also refuses a thread that is in `io_submit` or `io_uring_enter`:
  `test_a_failed_asynchronous_write_truncates_nothing_after_a_read_of_the_capabilities`. A mount that may not trace the caller cannot tell, nor can any mount
  if one worker of io_uring runs both operations. A truncation to a possible cached size then succeeds only if it changes nothing:
  `test_a_failed_untraced_asynchronous_write_truncates_nothing` and `TruncationGuardTest`.
