# A full file system below two drive files made the cluster full

**Found by** the operator tester (a model). Five servers at 52% refused all writes, and the status named no cause. With those two servers killed, the writes succeeded.

**Cause.** Such a drive reported all its capacity as used, and the budget charged that as stored data, beside the reserve for losing the same drive.

**Fix.** It also reports what it stores. The budget charges that, and only placement treats the drive as full. The status lists it as a fault, and an event records it.

**Cost.** One optional field in the heartbeat, and one in the status.

**Test.** `DriveSpaceTest.AFullFileSystemBelowTwoDrivesIsAFaultOfThoseAndTakesNoOtherSpace`.
