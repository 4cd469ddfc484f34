# A backup into a mount of release 0.2.2 was accepted

- **Found by** a tester (a model).
- **Symptom.** The backup became a file of the cluster, and released the pins of the previous one.
- **Cause.** Such a mount reports the inode id as `st_ino`, so the probe file was looked up in another directory.
- **Fix.** It is looked up with both numberings.
- **Cost.** One more lookup.
- **Test.** `BackupLocationTest`.
