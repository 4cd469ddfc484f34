# `mount -o remount` failed for an entry of fstab

- **Found by** the operator tester (a model), by reading.
- **Symptom.** `mount -o remount,ro` gave "unknown mount option 'remount'".
- **Cause.** mount(8) passes a remount to the helper of the type, which started a second mount.
- **Fix.** The helper hands a remount back to mount(8), with the default flags.
- **Test.** `test_mount_helper_applies_the_options_of_fstab`.
