# A killed reader blocked every upgrade of its mount

- **Found by** a tester (a model), on real processes.
- **Symptom.** The upgrade timed out with "9 system calls are in progress" until the file was closed.
- **Cause.** A call that is known to continue waits for its next request without a timer, and a killed thread sends none.
- **Fix.** An upgrade ends the calls of threads that have exited.
- **Tests.** `test_a_thread_that_was_killed_in_a_split_read_blocks_no_upgrade`.
