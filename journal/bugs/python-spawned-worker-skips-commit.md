# `flush` committed nothing in a file that a spawned worker had opened at its import

- **Found by** the client tester (a model).
- **Symptom.** A `Pool` with `spawn` or `forkserver` lost all flushed lines of a module-level log.
- **Cause.** The file read the `daemon` flag at its opening, before `multiprocessing` had set the current process.
- **Fix.** A worker that is still starting counts as possibly daemonic, and `flush` checks the flag again. That reads the private attribute `_inheriting`.
- **Test.** `test_flush_commits_a_file_that_a_pool_worker_has_opened_at_its_import`.
