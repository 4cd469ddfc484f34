# A mount in its own PID namespace failed concurrent truncations

- **Found by** a tester (a model).
- **Symptom.** The mount started without a warning, and 55 to 58 of 80 concurrent `ftruncate` calls from outside the namespace gave `EIO`.
- **Cause.** All those callers have the thread id 0, so one's truncation used up the announcement of the others in `TruncationGuard`.
- **Fix.** A mount refuses to start with the `/proc` of another namespace, and refuses changes from thread 0. With `-o unprivileged` it serves them, and the guard decides by the size alone.
- **Tests.** `test_mount_privileges.py`.
