# libdcfs used destroyed variables during `exit`

**Found by:** the developer of the library (a model), in the log of a test.

**Symptom:** An error at exit named the method `CloseSession` with garbage bytes. A failed call from a static destructor wrote
its message into freed memory.

**Cause:** The names of methods are static variables that are created after the exit handler is registered, and so are destroyed
before it runs. The error message was a `thread_local` string, which is destroyed before any exit handler.

**Fix:** Neither has a destructor.

**Cost:** An error message is cut at 8 KiB.

**Test:** `tests/cluster/test_library_exit.py`: `test_exit_uses_no_destroyed_variable`.
