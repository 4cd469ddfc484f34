# `fallocate` ignored the byte limit of a volume

- **Found by** a tester (a model).
- **Symptom.** An allocation of 200 MiB succeeded in a volume of 10 MiB.
- **Cause.** It was compared only with the capacity of the cluster.
- **Fix.** It is also compared with the free space that `df` shows for the volume.
- **Cost.** In a volume, `fallocate` calls the root's shard. Like `ENOSPC`, `EDQUOT` comes after a wait for the space of deleted files.
- **Test.** `test_an_allocation_above_the_byte_limit_gives_edquot`.
