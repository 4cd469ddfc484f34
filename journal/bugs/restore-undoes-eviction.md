# A restore undid an eviction (O24)

- **Found by** a tester (a model).
- **Symptom.** A mount that was paused during its eviction and the restore wrote again.
- **Cause.** Only the shards' states had the eviction, and the client had not learned of it.
- **Fix.** The [data drives store](../restore-marks.md) the last 24 evictions, and each recovered shard starts with them.
- **Test.** `test_a_restore_does_not_undo_an_eviction`.
- **Open.** More than 24 evictions since the source. The command says so, and `client evict` accepts an unknown id until `fsck` has run.
