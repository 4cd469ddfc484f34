# A file that was deleted soon after a recovery was kept for 5 minutes

- **Found by** `RestoringEverythingGivesTheOldTreeAndCollectsGarbageOnlyAfterFsck`, when another change moved its deletions by 0.2 s.
- **Symptom.** The operator deleted the files that `fsck` named, and the next `fsck` still found their stripes and kept garbage collection off.
- **Cause.** The placeholder session keeps the inodes that were unlinked before the recovery. The leader took that list again at every write of the session's
  record, which stores its absence every few seconds. So it also kept any inode that was awaiting its purge at that moment.
- **Fix.** It takes the list only when the session is created or inherited.
- **Test.** `MetadataRecoveryTest.FilesThatAreUnlinkedSoonAfterARecoveryArePurgedAtOnce`.
