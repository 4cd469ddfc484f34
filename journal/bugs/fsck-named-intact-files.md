# `fsck` named intact files as unavailable

- **Found by** the recovery tester (a model).
- **Symptom.** It named over 300 of 400 files during a rolling restart, and 22 of 100 after servers had missed a restore. The
  runbook says to delete those.
- **Cause.** One failed call left a drive's pieces unreachable, outages at different times added up, and only a group's members
  were asked.
- **Fix.** `StripeVerifier` asks again until a drive answers or is down, and also asks former members and destinations. It judges
  a stripe by one map that is newer than the answers. If drives that are up and silent, or await their survey, could decide, the
  stripe is not checked, which is an error.
- **Cost.** A drive that is up and does not answer delays the check by up to 15 s, and by 5 s for each further page.
- **Tests.** `FileSystemCheckTest.ARollingRestartMakesNoFileUnavailable`, `DrivesThatOnlyTheCheckCannotReachLeaveStripesUnchecked`
  and `ServersThatMissedARestoreHaveTheirPiecesFoundAtOnce`.
