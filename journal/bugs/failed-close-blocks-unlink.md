# A file whose close had failed could not be removed

- **Found by** the tester of the storage fixes (a model).
- **Symptom.** With the drives' file system full, `unlink` after a failed `fsync` and `close` waited for 25 s and gave `ENOSPC`.
- **Cause.** A lookup waited for the release of the file's leases, which waited for writes that could not be stored.
- **Fix.** It waits only while the commit with that release is in flight. Before that, the leases are still the client's.
- **Cost.** None.
- **Test.** `ImpairedClientTest.AFileWhoseCloseHasFailedCanBeFoundAndRemoved`.
