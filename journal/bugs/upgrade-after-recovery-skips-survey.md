# Drives that missed a recovery by format version 1 were never surveyed

**Found by** a reviewer (a model), from reading the fix for [drives that miss a restore](drives-that-miss-a-restore.md). After a restore with
absent servers and then an upgrade, their moved slots would have stayed unlisted, because `fsck` no longer adopts them.

**Cause.** Only a recovery by this version set `awaits_survey`.

**Fix.** The update that raises a recovered manager's format version from 1 sets it on every drive.

**Test.** `SurveyUpgrade.OnlyAManagerThatFormatVersion1RecoveredSurveysItsDrives`.
