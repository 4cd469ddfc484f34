# A running server did not notice damage to its Raft files

- **Found by** the metadata tester (a model).
- **Symptom.** Three servers lost their `raft` directory, 20 s apart. The status stayed `healthy` and `fsck` clean, and a restart found no quorum.
- **Cause.** A store was verified only when it was opened.
- **Fix.** `FileVerifier` keeps the size and CRC32C of every file of a store. Each second it checks that they exist and reads 2 MiB from the disk, and `fsck` reads everything. A damaged replica keeps serving while the manager replaces it.
- **Cost.** Up to 2 MiB/s of reads for each replica, and one more pass over its files when it opens.
- **Rejected.** Failing the store on detection: one `fsck` would stop three damaged replicas at once, whose state in memory is intact.
- **Test.** `DamagedFileTest`, `DamagedStoreTest`.
