# A worker's traceback did not reach its dcfs log

- **Found by** the client tester (a model).
- **Symptom.** A forked worker whose `sys.stderr` was a dcfs file lost the text of its exception.
- **Cause.** `multiprocessing` prints it after the finalizers, one of which disconnected.
- **Fix.** The finalizer now only wraps `os._exit`, the worker's last call, and the commit runs there.
- **Regression**, found by the tester of the client fixes (a model). The first fix left the commit to a thread. A worker that a pool's thread had started cannot join threads, so
  it lost its writes if it failed. Ctrl-C during that join had the same effect in 0.2.1. The wrapper has replaced the thread:
  `test_a_forked_worker_commits_although_it_cannot_join_its_threads`.
- **Test.** `test_the_standard_error_file_of_a_worker_gets_the_cause_of_its_exit`.
