# Root squash blocked `dcfs mount --upgrade`

- **Found by** a tester (a model).
- **Symptom.** The command could not open a mount whose directory had mode 0770.
- **Cause.** It needs a descriptor of that directory for its `ioctl`, and was squashed.
- **Fix.** After `EACCES` it opens the directory with another file system user id and its own capabilities. That needs no change in the running mount. An exception in the mount would have let every process of root open the directory.
- **Cost.** None.
- **Test.** `test_a_mount_of_a_private_directory_is_upgraded`.
