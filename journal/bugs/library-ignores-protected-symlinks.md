# libdcfs ignored `fs.protected_symlinks`

- **Found by** the client tester (a model), by reading.
- **Symptom.** Root's client followed another user's link in a sticky directory, which the kernel refuses on a mount.
- **Cause.** The path walk had no such rule.
- **Fix.** It applies the rule to the last component if the host has it set, or does not show the setting. `fs.protected_regular` was not added, and docs/user/library.md says so.
- **Test.** `test_the_library_follows_the_symlink_protection_of_its_host`.
