# `fsck` ignored lost pinned stripes

- **Found by** the operator tester (a model).
- **Symptom.** The status stayed `unavailable`, while `fsck` exited 0 and named nothing.
- **Cause.** The shards left pinned stripes out of their lists and counts.
- **Fix.** They are listed with a flag and counted. `fsck` verifies them, and both it and the status say that the next backup ends
  the state.
- **Cost.** None.
- **Tests.** `BackupPinTest.FsckReportsLostPinnedStripesUntilTheNextBackup`.
- **Open.** Deleting the files that `fsck` names does not restore health without a new backup. Releasing the pins automatically would destroy a
  backup whose drives may return. `test_deleting_the_unavailable_files_restores_health_although_pinned_stripes_are_lost` is an expected failure.
- **Nothing was tried** for the open part. The manager counts lost stripes from the drives' reports, which do not say whether a stripe is pinned.
