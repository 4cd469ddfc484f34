# A drive that kept failing was reformatted and rebuilt every 11 s

**Found by** a fault tester (a model).

**Cause.** A reformatted drive had a new id and no history, so the rebalancer refilled it at once.

**Fix.** A drive inherits the failure score of its predecessor, and goes on probation.
[local-faults.md](../local-faults.md#drives-that-keep-failing) has the details and the cost. A drive that still has its contents is
reopened instead of reformatted, after a delay that doubles.

**Tests.** `FlappingDriveTest` and `DriveSetTest.ADriveThatFailsAfterEachReturnStaysOutLongerEachTime`.
