# A remount failed with util-linux 2.39

- **Found by** a tester (a model), on real processes.
- **Symptom.** `mount -o remount,ro` of an entry with an option of dcfs gave "No changes allowed in reconfigure".
- **Cause.** The helper passes all options on. FUSE ignores unknown ones for `mount(2)`, and refuses them for `fsconfig(2)`.
- **Fix.** The helper sets `LIBMOUNT_FORCE_MOUNT2=always`.
- **Tests.** `test_a_remount_uses_the_system_call_that_ignores_the_options_of_dcfs`. Debian 12 has util-linux 2.38, so it checks the variable. The tester showed its effect with 2.41.5.
