# `ftruncate` from outside the PID namespace fails after a short or failed write (E162, open)

- **Found by** a tester (a model).
- **Symptom.** On an unprivileged mount, such a caller's next `ftruncate` gave `EIO` after a large unaligned write or an `EDQUOT`, at any later time.
- **Cause.** The mount took it for the kernel's truncation after a failed asynchronous write, whatever its size.
- **Reverted.** The mount forgot the failure at a truncation outside the range of cached sizes since, and at a write that starts before the failed request's end. A tester (a model) then lost 15 to 47 synced appends of another mount in 30 to 40 s,
  beside io_uring writes that fail with `EFBIG`. From reading, the kernel truncates to a size that the mount no longer counts as cached, so the set of those sizes cannot decide alone.
- **Tests.** `test_failed_asynchronous_writes_from_outside_the_pid_namespace_truncate_no_append` shows that loss. `test_a_truncation_from_outside_the_pid_namespace_succeeds_after_a_short_write` is an expected failure.
