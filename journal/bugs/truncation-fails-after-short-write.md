# `ftruncate` from outside the PID namespace failed after a short or failed write (E162)

- **Found by** a tester (a model).
- **Symptom.** On an unprivileged mount, such a caller's next `ftruncate` gave `EIO` after a large unaligned write or an `EDQUOT`, at any later time.
- **Cause.** The mount took it for the kernel's truncation after a failed asynchronous write, whatever its size.
- **Fix.** The kernel truncates to its cached size, within the failed call. So the mount forgets the failure at a write that starts before the failed request's end, and at a truncation outside the range of cached sizes since.
- **Rejected.** Deciding by the set of cached sizes alone: from reading, a later part of the failed call that succeeds removes the size that the kernel then uses.
- **Remains.** A truncation within that range is still ambiguous once, and so is one below it after an upgrade.
- **Test.** `test_a_truncation_from_outside_the_pid_namespace_succeeds_after_a_failed_write`.
