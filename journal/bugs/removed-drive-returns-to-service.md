# A removed drive returned to service

**Found by** the operations tester (a model). Three drives were drained and removed, and each had one error before it was pulled.
They were reformatted, registered as new drives and filled, without an event. Pulling them then lost closed files.

**Cause.** The manager permitted the format of every failed drive that no group listed, whatever its mode.

**Fix.** A drive that is draining or removed is never reformatted. A blank device is used in its place only once the name has
vanished or names another file. Each new drive of a registered server records an event.

**Limit.** A removed drive that is wiped and is still listed at the next start of its server cannot be told from a replacement.

**Test.** `DriveSurveyTest.ADrainedOrRemovedDriveThatIsWipedDoesNotReturnToService`.
