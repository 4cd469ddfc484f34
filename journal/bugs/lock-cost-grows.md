# The cost of a lock grew with the file's locks

- **Found by** a fault tester (a model).
- **Symptom.** Each thousand `fcntl` locks on one file took longer than the thousand before.
- **Cause.** All locks of a file were in one record, which each change rewrote.
- **Fix.** Locks beyond a few have records of their own. The last of 16,000 took 1.2 ms each
  ([shard-load.md](../shard-load.md#on-an-idle-machine)).
- **Test.** `RangeLockTest.RandomRangeLocksMatchAModelOfEachByte` checks the results and the separate records. No test measures the time.
