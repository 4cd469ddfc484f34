# A drive that was corrupt during a recovery stayed failed even after `erase-drive`

**Found by** the tester of the operator fixes (a model), in the fix for [drives that miss a restore](drives-that-miss-a-restore.md).

**Cause.** A corrupt drive cannot be surveyed, and an erased one kept its old format id, so it never counted as a replacement.

**Fix.** Any blank device needs only the manager's permission. A corrupt drive that was never surveyed is still not formatted by itself,
because nobody knows what it holds. The log now says so, and names `dcfs erase-drive`.

**Test.** `DriveSetTest.ACorruptDriveThatAwaitsItsSurveyIsUsedOnceItIsErased`.
