# An error of a store ended its shard for good, or aborted the server

- **Found by** the stress tester and the assumptions tester (models).
- **Symptom.** A burst of clients used up the descriptors, and all five replicas stopped until a restart. An `EIO` from the metadata disk aborted the server with its drives.
- **Cause.** A failed store was never opened again, and RocksDB asserts when it writes to a file after a failed write, its own info log included.
- **Fix.** The same as for a full disk ([store-faults.md](../store-faults.md)): RocksDB has no info log and is not told of failed writes, and the server reopens a stopped store once the disk works.
- **Cost.** None beyond that.
- **Test.** `AWriteErrorStopsTheStoreAndLosesNoSyncedBatch`, `EveryGroupReturnsOnceAllDisksHaveSpaceAgain`, `ExhaustedDescriptorsStopAStoreWithAnErrorThatIsRetried`.
