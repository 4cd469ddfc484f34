# A drive that could write but not read its pieces stayed healthy

**Found by** the operator tester (a model). Five runs of `fsck` found the same corrupt pieces, the status was `healthy`, and two more losses made 5 of 12 files unreadable.

**Cause.** A repair cleared the damage when its write committed. Only a failed write, sync or superblock check counted against a drive.

**Fix.** The replacement of a corrupt piece is read back, and stays damaged if that fails. The drive then reads back every write, and the manager puts it on
probation, which moves its slots. Failing the drive was rejected: one `fsck` could take down three drives whose other pieces are needed.
In the first version the probation of the emptied drive expired, and it got slots again, as the tester of the storage fixes (a model) found. It now lasts while the last read-back has failed.
A restart ended it too, and the refilled drive was `healthy`. A used drive therefore reads back its first write.
That first applied only to one that was opened empty. The tester of the last fixes (a model) restarted the server while the drive still had pieces: it was refilled, and two losses made 4 of 20 files give `EIO`.

A small bad range that is not remapped passed unnoticed, because the repair is written elsewhere, and corrupted the next piece there (found by reading, and then reproduced).
An open drive now remembers the blocks of its corrupt pieces, and reads back each piece that it writes to them.

A client's write was still acknowledged if its read-back failed, so a synced file did not survive two more losses. Likewise, a slot moved to such a drive, and its intact source was
deleted. Both writes now fail. A member's own repair does not, because that would fail the task for the group's other slots too.

**Cost.** One read for each repair of a corrupt piece, for each later piece in its blocks, and for the first writes after a start. One optional field in the heartbeat. Where probation has no effect, the cluster stays `degraded` and repeats the repairs.

**Limits.** A restart forgets the bad blocks, so a drive that can read its first write
can get corrupt pieces again, which readers and the scrub find. Storing the blocks would change the drive format.
The probation of an emptied drive lasts until its server restarts, even if the fault has ended, and counts towards the limit of probations. That was left as it is: the status says to replace the drive.

**Tests.** `LatentDamageTest`: `ADriveThatCannotReadBackItsRepairsIsEmptiedBeforeTheClusterIsHealthy`, `AnUnreadableDriveIsNotRefilledAfterARestartDuringItsProbation`,
`AWriteThatCannotBeReadBackIsNotAcknowledged`, `ASlotDoesNotMoveToADriveThatCannotReadItBack` and `ABadRangeThatIsNotRemappedLeavesNoNewPieceCorrupt`.
