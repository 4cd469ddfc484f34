# A scan of a damaged store ended early with success

- **Found by** a fault tester (a model).
- **Symptom.** With the first block of a table damaged, a scan returned 64,389 of 150,000 keys and no error. A snapshot, backup, extent list
  or garbage check could so be short.
- **Cause.** An iterator of RocksDB 7.8.3 that applies range deletions drops the status of a failed child.
- **Fix.** Keys, values and status come from an iterator that ignores range deletions, in step with one that applies them.
  [store-faults.md](../store-faults.md#a-scan-that-ends-early-with-success) has the rejected options.
- **Cost.** A second seek for each scan that finds a key; not measured.
- **Test.** `DamagedTableTest.AnExportFailsAndStopsTheReplica`.
