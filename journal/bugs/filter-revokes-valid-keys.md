# A restore revoked valid team keys (E104)

- **Found by** a tester (a model).
- **Symptom.** After 200 old revocations and 8 since the backup, the restore revoked valid keys for good.
- **Cause.** The drives named only the last 7 revocations, and a Bloom filter decided the others.
- **Fix.** The free bytes of the restore marks name about 100 keys. Only a named key is revoked. If the names do not reach back to the source, the keys in the filter are suspended like the others, and the command says that they may have been revoked.
- **Cost.** Beyond the named keys, `extend` no longer refuses a revoked one: the operator has to heed that line. The same holds beyond 7 keys for drives that release 0.5.1 has written last.
- **Regressions,** found by a tester (a model). The merged names of a stale drive and a current one had a gap, and passed for complete, so one drive must now reach back to the source. A repeated revocation made an old key the latest name, so it now changes nothing, and only the oldest name counts as proof. A second recovery printed no warning for a key that the first had suspended. After a rollback, release 0.5.1 kept the names, and silently had no space for other marks. They now follow the marks, where it erases them.
- **Test.** `ManyRevocationsTest`, `RestoreMarksTest` and `StoredRestoreMarksTest`.
