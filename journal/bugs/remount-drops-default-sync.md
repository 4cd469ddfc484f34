# A remount ended the synchronous default of a mount without a loop device

- **Found by** a tester (a model), on real processes.
- **Symptom.** After `mount -o remount`, `write` and `syncfs` succeeded, and the bytes were lost with the mount. A mount that was upgraded in place from 0.4.0 never had the default (L5).
- **Cause.** The default was only the superblock's `sync` flag, which a remount resets.
- **Fix.** The channel adds `O_DSYNC` to each write request unless the mount has a block device or was started with `async`. Each program derives that from its arguments and
  the inherited channel, so it needs no saved state. `copy_file_range` already committed always.
- **Cost.** A mount of 0.4.0 without a loop device becomes as slow after its upgrade as a new one. `remount,async` no longer speeds one up.
- **Limit.** Such an upgraded mount has already allowed writable mappings in its `INIT` reply. Their stores need `msync`, as with `-o sync`.
- **Tests.** `test_a_write_after_a_remount_survives_a_crash`.
