# A repeated `trash purge` reported that its own entry was gone (E102)

- **Found by** a tester (a model), by reading.
- **Symptom.** If the reply was lost in a failover and the purge had ended, the command failed.
- **Cause.** `PurgeTrashEntry` has no request id.
- **Fix.** After `kNotFound`, the command succeeds if the entry's inode has no link. A restored entry still gives the error.
- **Test.** `ARepeatedPurgeSucceedsUnlessTheEntryWasRestored`.
- **Open.** A single file with another hard link still gives the error.
