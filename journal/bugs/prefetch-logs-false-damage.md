# A restart made servers report damaged files (U1)

- **Found by** a tester (a model), on real processes.
- **Symptom.** Each server warned that it "erases an extent of stripe N, which was already released", with a clean `fsck` and equal replicas.
- **Cause.** The prefetch applies a command as a dry run, on a reader that returns nothing after a miss of the block cache.
- **Fix.** A dry run logs nothing.
- **Tests.** `test_a_cold_cache_is_not_reported_as_damage`.
