# A stopped mount unmounted its successor

- **Found by** the mount tester (a model).
- **Symptom.** After a lazy unmount and a new mount at the same path, `SIGTERM` to the old process removed the new mount. Jobs then wrote to the local disk.
- **Cause.** libfuse unmounts by path. The threads that refresh the kernel's attributes used the path as well.
- **Fix.** `MountPoint` records the device number, and both act only while the path still leads to it. A mount that another one covers
  stays in place, and gives `ENOTCONN`.
- **Test.** `test_a_stopped_mount_leaves_its_successor_in_place`, which fails without the fix.
