# A restart blamed a process for a lock that another had lost

- **Found by** a tester (a model), on real processes.
- **Symptom.** A process that had opened the file after the loss got `EIO` from each change.
- **Cause.** The lost lock was in the restart log, but the later opens were not.
- **Fix.** `LockAttribution` logs them.
- **Tests.** `test_a_process_that_opened_a_file_after_a_lost_lock_continues`.
