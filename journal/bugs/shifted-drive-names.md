# After device names shifted, a server started only once

**Found by** the operations tester (a model). The first of three drives died, so the others took the first two names. At the second
start after that, the server exited with "cannot open the drive".

**Cause.** A missing name was accepted only if a drive record had its index, and the working drives had moved to other indexes.

**Fix.** The server accepts as many unusable names as it has registered drives that it did not find. The manager gives the lost
drive the leftover index, so that `dcfs remove --drive` finds it where the status shows it.

**Tests.** `DriveSetTest.StartsAfterTheNamesHaveShiftedOverALostDrive` and `MembershipTest.ALostDriveTakesTheIndexThatShiftedNamesLeaveOver`.
