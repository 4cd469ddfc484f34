# One flipped bit in a table's footer aborted the server at each start

- **Found by** the assumptions tester (a model).
- **Symptom.** The server's drives stayed away until an operator deleted the store.
- **Cause.** No checksum covers the format version in RocksDB's footer, and Debian's build asserts when it decodes LZ4 blocks under a wrong one.
- **Fix.** The store's file system checks the version whenever it opens a table, and fails only that store.
- **Cost.** One small read for each opened table.
- **Test.** `AWrongFormatVersionInAFooterIsCorruption`.
