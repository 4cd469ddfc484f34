# `seekdir` gave `EIO` after a restart of the mount (U21, in part)

- **Found by** a tester (a model).
- **Symptom.** A position from before the stream's last `getdents` failed after a crash.
- **Cause.** A position stands for a name, and the restart log has only those of the last reply.
- **Fix.** The log also has the count and a 64-bit hash of the names that the stream has listed. At a lost position, the successor lists that many names again, and restores their positions if the hash is equal.
- **Rejected.** Logging the names: a large directory could fill the log, after which the mount survives no crash.
- **Remains.** A directory whose listed names have changed, and positions from between two crashes: `test_a_position_in_a_changed_directory_outlasts_a_restart`.
- **Test.** `test_a_position_in_a_directory_outlasts_a_restart`.
