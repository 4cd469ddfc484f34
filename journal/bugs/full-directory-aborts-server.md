# A full disk under `directory` aborted the server

- **Found by** a fault tester (a model).
- **Symptom.** The server aborted, and again at each start. One loss so crashed six servers. A failed store never reopened.
- **Cause.** Debian's RocksDB has assertions, and aborts when it writes to a file whose last write failed.
- **Fix.** A wrapper hides write errors from RocksDB and stops the store. The server goes on serving pieces, and reopens the store once
  there is space ([store-faults.md](../store-faults.md#a-full-disk)).
- **Tests.** `test_servers_warn_of_a_full_directory_and_recover_from_it`, `FullMetadataDiskTest`,
  `StoreFaultTest.AWriteErrorStopsTheStoreAndLosesNoSyncedBatch`.
