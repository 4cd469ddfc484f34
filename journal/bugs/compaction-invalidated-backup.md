# Compaction invalidated the latest backup

- **Found by** the tester of the client's leads (a model), from an earlier report.
- **Symptom.** A file that was closed before the backup gave `EIO` after the restore.
- **Cause.** Compaction deleted stripes that the backup referred to.
- **Fix.** They stay pinned until the next backup is complete. This was in place when the report was rerun, and its case passes.
- **Cost.** The pinned stripes use space.
- **Tests.** `BackupPinTest.ACompactedFileSurvivesRebuildsAndRepeatedRestores` and
  `test_a_file_that_was_compacted_after_the_backup_is_restored`.
