# `exit` dropped or hung the calls in progress

**Found by:** the library tester (a model).

**Symptom:** A write that waited for buffer space returned success during the exit handler, and was not stored. A read
never returned, so a destructor that joined its thread hung.

**Cause:** The handler refused only new calls. It synced once, and then paused the loops with calls still on them.

**Fix:** Every call runs in a scope of its connection. The handler first cancels those scopes and the read queues, whose
callers get `ESHUTDOWN`, and then commits.

**Cost:** One more mutex for each call.

**Test:** `tests/cluster/test_library_exit.py`: `test_exit_ends_calls_in_progress_and_commits_acknowledged_writes`.
