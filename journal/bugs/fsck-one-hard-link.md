# `fsck` named one hard link of several

- **Found by** the recovery tester (a model).
- **Symptom.** After the named files were deleted, the cluster was still `unavailable`.
- **Cause.** The search stopped at each inode's first name.
- **Fix.** It lists every name of an unavailable file, and reports a directory that it cannot read.
- **Cost.** With an unavailable file, it reads every directory.
- **Tests.** `FileSystemCheckTest.EveryLinkOfAnUnavailableFileIsNamed`.
