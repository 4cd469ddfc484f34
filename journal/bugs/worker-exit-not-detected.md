# Some `multiprocessing` workers ended without committing

**Found by:** the tester of the client fixes (a model).

**Symptom:** Flushed writes were lost, with exit code 0, if a forked worker had called `set_start_method`, or if one of
its threads first imported dcfs after the worker's function had returned.

**Cause:** `get_start_method` describes a process's children, not the process. A finalizer that is registered after the
others have run is never called.

**Fix:** The main thread's stack shows whether the process is a forked worker. A late import starts the committing
thread itself.

**Cost:** None.

**Test:** `tests/cluster/test_library_exit.py`:
`test_a_worker_commits_after_changing_the_start_method_or_a_late_import`.
