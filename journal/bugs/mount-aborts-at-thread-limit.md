# A mount aborted at the limit of threads

- **Found by** the client tester (a model).
- **Symptom.** The user's jobs reached `ulimit -u`, and another client extended an open file. The mount aborted with its unsynced writes.
- **Cause.** It started the threads for notifications on demand, and did not catch a failure.
- **Fix.** The first eight start with the mount. The attempt to start a further one is repeated while all are blocked.
- **Test.** `test_a_mount_that_can_start_no_thread_follows_another_mount`.
