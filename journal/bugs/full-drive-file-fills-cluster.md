# A full file system below two drive files made the cluster full

**Found by** the operator tester (a model). Five servers at 52% refused all writes, and the status named no cause. With those two servers killed, the writes succeeded.

**Cause.** Such a drive reported all its capacity as used, and the budget charged that as stored data, beside the reserve for losing the same drive.

**Fix.** It also reports what it stores. The available space is the larger of the old figure and what the loss of such drives would leave. The status lists the drive as a fault, and an event records it.

The first version charged only the stored bytes. The tester of the storage fixes (a model) found that twelve servers then used up their reserve, and could not rebuild one more loss.

The check before a drain or a code change had its own copy of the old figure (a lead of the tester of the last fixes, a model). It charged such a drive's free bytes even for
the drain of that drive, and refused it. Both now use one function.

**Cost.** One optional field in the heartbeat, and one in the status.

**Test.** `ExhaustedDriveTest`.
