# A write with a bad buffer from outside the PID namespace truncated another mount's appends (L152, in part)

- **Found by** a tester (a model).
- **Symptom.** On an unprivileged mount, such a caller's extending io_uring writes failed with `EFAULT`. Another mount lost 41 to 57 synced appends in 30 s.
- **Cause.** No WRITE shows that failure, so the mount recognized the kernel's truncation only by its size. From reading, a thread without an id can apply an old size after the mount has stopped counting it as cached.
- **Fix.** Each truncation by an application first reads `security.capability`. The mount counts those reads by such callers, and a truncation without one must keep the size.
- **Remains.** Other calls read that attribute too, such as `fallocate`, `getxattr` and `chown`. Each lets one truncation be decided by its size alone.
- **Test.** `test_failed_asynchronous_writes_from_outside_the_pid_namespace_truncate_no_append`. The case with `getxattr` is an expected failure.
