# A replica whose directory could not be listed was not reported as stopped

- **Found by** the operator tester (a model), by reading. It was not run on real processes.
- **Symptom.** After `EACCES` on a store's directory, `restore` could take the backup in place of that intact replica, and the server never opened it again.
- **Cause.** The error kept its own code, and only I/O errors and a full disk mark a replica as stopped.
- **Fix.** It is an I/O error, like that of an unreadable file.
- **Cost.** None.
- **Test.** `FileVerifierTest.ADirectoryThatCannotBeListedIsADiskError`.
