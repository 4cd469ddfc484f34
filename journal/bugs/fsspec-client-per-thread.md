# fsspec connected one client for each thread

**Found by:** the library tester (a model).

**Symptom:** With 64 threads and 1,024 descriptors, 60 reads failed with `EIO`.

**Cause:** fsspec caches an instance for each thread, and each had its own `Client`. So had each unpickled `Client`.

**Fix:** They share one connection for each configuration, user, set of groups and umask. Each can still be closed by
itself.

**Cost:** The threads share one event loop and one `memory_limit`.

**Test:** `tests/cluster/test_fsspec_files.py`: `test_threads_share_one_connection`.
