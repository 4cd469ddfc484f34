# After a restore, the dry run approved a backup whose stripes were gone

- **Found by** a tester (a model).
- **Symptom.** After a restore from backup B, `restore --dry-run` called the earlier backup A usable. A restore from A left 300 of 300 stripes unavailable.
- **Cause.** A backup's snapshot precedes its own release of the pins, so the restored state still had the released index of A. A backup that is newer than the source passed too.
- **Fix.** The restored state gets the backup's own index. A backup of an earlier generation is approved only if it has exactly the released index.
- **Cost.** None.
- **Test.** `OutdatedBackupTest`.
