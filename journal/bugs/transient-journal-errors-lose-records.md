# Transient read errors in a journal's replay lost pieces, or the drive

**Found by** the tester of the core fixes (a model), by reading the [salvage](journal-damage-fails-drive-at-start.md). Reproduced in simulation.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A burst of read errors lost intact pieces | A block was given up after two reads in a row. The salvage dropped a record after one failed read of its piece. | The replay reads such blocks again after it has read the head, and fails with an I/O error if one is readable. A record is dropped only for wrong checksums. |
| A block that was unreadable at one start made the drive corrupt at the next | Its extents had been reused, and overlaps were resolved only if that replay saw damage too. | The later record always wins, and the block of the earlier one is compacted. |
| Likewise, with two adjacent blocks | The tail stopped between them with the unknown checksum 0, which the superblock then contradicted. | 0 continues any chain. |
| The first commit after such a last block was taken for torn | The same 0, in that commit's header. | The same. |

The last two were found by the fixer. Waiting at the start until the tail has passed the damage would avoid the last three, but can take a minute on a large drive, and delays its server.

**Cost.** One more read of each unreadable block. Overlapping records no longer fail a drive. An error that spares the superblock and the head, and outlasts
the whole replay, still counts as a bad sector: nothing tells them apart.

**Tests.** `JournalSalvage.ABurstOfReadErrorsDuringAReplayLosesNothing`, `BlocksThatAreUnreadableInOneOpeningCostNoOtherPieceInTheNext` and
`TheCommitAfterALastBlockThatIsUnreadableInOneOpeningSurvivesACrash`.
