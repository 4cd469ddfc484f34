# A `multiprocessing` worker lost its flushed writes

**Found by:** the library tester (a model).

**Symptom:** Workers exited with status 0, and none of the 200 records that they had flushed remained.

**Cause:** A worker ends with `_exit`. The finalizer only dropped one reference to the connection, which open files
keep.

**Fix:** The finalizer waits for the worker's threads, flushes the open files, and runs the exit handler of libdcfs.
`with Pool()` ends its workers with `SIGTERM`, so in a daemonic process `flush()` also commits.

**Cost:** `flush()` takes as long as `fsync` in a daemonic process.

**Test:** `tests/cluster/test_library_exit.py`: `test_workers_commit_their_open_files`.
