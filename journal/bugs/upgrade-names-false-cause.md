# A refused upgrade blamed the mount namespace

- **Found by** a tester (a model), on real processes.
- **Symptom.** Root could not upgrade a mount that lacks `CAP_SYS_PTRACE`, and was told to enter the namespace that it was in.
- **Cause.** Such a mount may not follow the links in `/proc` of a caller with more capabilities, and ignored that error.
- **Fix.** The error names the capability and the remedy.
- **Tests.** `test_an_upgrade_names_the_capability_that_the_mount_lacks`.
