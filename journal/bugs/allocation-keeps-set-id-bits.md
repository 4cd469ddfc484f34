# `fallocate` with `FALLOC_FL_KEEP_SIZE` kept set-id bits (L141)

- **Found by** a tester (a model).
- **Symptom.** An unprivileged user's call left the bits that another mount had just set.
- **Cause.** The kernel clears only the bits of its cached mode, and the mount sent the shard nothing for an allocation that keeps the size.
- **Fix.** For such a user it reads the mode, and has the shard clear any set-id bits.
- **Test.** `test_open_descriptor_clears_set_id_bits_that_either_mount_has_set`.
