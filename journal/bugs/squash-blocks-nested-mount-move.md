# On a squashed mount, the old name of a moved directory gave `EINTR` without end

- **Found by** a tester (a model).
- **Symptom.** The directory contained a nested mount, and was below a directory with mode 0700.
- **Cause.** The mount's own threads were squashed, so they could not look up the new name.
- **Fix.** They are exempt.
- **Cost.** One system call for each request of root on a squashed mount.
- **Test.** `test_a_nested_mount_follows_its_directory_below_a_private_one`.
