# A worker's traceback did not reach its dcfs log

- **Found by** the client tester (a model).
- **Symptom.** A forked worker whose `sys.stderr` was a dcfs file lost the text of its exception.
- **Cause.** `multiprocessing` prints it after the finalizers, one of which disconnected.
- **Fix.** While an exception propagates, the final commit runs in a thread that the worker joins after the print. A daemonic worker's last flush of its standard streams no longer fails with `ESHUTDOWN`.
- **Test.** `test_the_standard_error_file_of_a_worker_gets_the_cause_of_its_exit`.
