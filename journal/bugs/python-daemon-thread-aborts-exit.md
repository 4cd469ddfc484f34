# A daemon thread in a call aborted the interpreter's exit

**Found by:** the library tester (a model).

**Symptom:** `SIGABRT` instead of status 0, and the writes of all open files were lost.

**Cause:** A finalizing interpreter ends a thread that asks for the GIL with `pthread_exit`. The unwinding began in the
`noexcept` destructor of `py::gil_scoped_release`.

**Fix:** `GilRelease` blocks such a thread until the process ends. Open files are flushed before finalization, because
the thread may keep them alive.

**Cost:** None.

**Test:** `tests/cluster/test_library_exit.py`: `test_exit_with_daemon_threads_in_calls_commits_open_files`.
