# Mappings and the copying calls returned old bytes

- **Found by** a fault tester (a model).
- **Symptom.** After another mount's write, mappings, `sendfile`, `splice` and `copy_file_range` returned old bytes or stopped at the old
  size. A new mapping could raise `SIGBUS`.
- **Cause.** No lease covered the kernel's pages.
- **Fix.** Pages are cached under a lease, and invalidated before it ends ([kernel-cache.md](../kernel-cache.md#pages)).
- **Cost.** Each mount has a drain process, and a recall waits for the invalidation.
- **Still open.** A paused mount cannot invalidate anything: `test_a_mapping_on_a_paused_mount_shows_no_old_bytes`.
- **Tests.** `test_mappings_show_each_write_and_each_store_of_another_mount`,
  `test_a_copy_sees_each_overwrite_and_extension_of_another_mount`, `test_the_cached_size_follows_every_change_of_another_mount`.
