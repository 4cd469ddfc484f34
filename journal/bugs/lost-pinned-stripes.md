# `fsck` ignored lost pinned stripes

- **Found by** the operator tester (a model).
- **Symptom.** The status stayed `unavailable`, while `fsck` exited 0 and named nothing.
- **Cause.** The shards left pinned stripes out of their lists and counts.
- **Fix.** They are listed with a flag and counted. `fsck` verifies them, and both it and the status say that the next backup ends
  the state.
- **Cost.** None.
- **Tests.** `BackupPinTest.FsckReportsLostPinnedStripesUntilTheNextBackup`.
