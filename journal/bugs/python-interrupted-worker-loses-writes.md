# An interrupted `multiprocessing` worker lost its flushed writes

- **Found by** the client tester (a model). The client fixer (a model) compared 51 kinds of ends with local files, and found the last two causes by reading.
- **Symptom.** After Ctrl-C, forked workers that were waiting for a child or for their queue's reader left empty files. Local files had all records.
- **Causes.** `KeyboardInterrupt` skips the remaining finalizers, and that of dcfs was the last. A worker that is forked after its parent's finalizers runs none.
  When one worker of a `ProcessPoolExecutor` ends, the others get `SIGTERM`, although they are not daemonic.
- **Fix.** The finalizer, which only wraps `os._exit`, is the first, and runs at once if finalizers are over. `flush()` commits in every worker, except on an inherited file.
  A handler of `SIGTERM` was rejected: it would not run while the worker computes in native code, so the worker could not be terminated.
- **Cost.** `flush()` takes as long as `fsync` in workers that are not daemonic too.
- **Tests.** `test_a_worker_commits_although_ctrl_c_interrupts_its_finalizers`, `test_a_worker_that_is_forked_after_the_finalizers_of_its_parent_commits`,
  `test_flush_commits_in_a_worker_that_its_executor_terminates_after_another_has_ended`.
