# One wrong wall clock purged the trash

**Found by** a tester (a model).

**Symptom.** A server's clock was 30 days slow during `trash add`, or 30 days fast afterwards. The entry was purged within seconds.

**Cause.** The expiry compared two readings of leaders' wall clocks.

**Fix.** The retention must also elapse on the [retention clock](../trash-retention.md).

**Cost.** Level 5 logs one entry for each trash entry, and one a minute while the trash is not empty. Time without a leader does not count. Below level 5, each new leader restarts the retention.

**Test.** `TrashRecoveryTest.NoWallClockShortensTheRetention` and `TheRetentionContinuesUnderNewLeadersOnceTheUpgradeIsFinalized`.
