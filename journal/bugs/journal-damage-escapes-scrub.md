# Damage to a drive's journal showed only at the next start

**Found by** the storage tester (a model). One bit was flipped in an older journal block of each of three drives. The scrub and
`fsck` found nothing. After a clean restart all three drives failed, and 10 of 16 files were lost with every piece intact.

**Cause.** Only a replay read the whole journal. Where a read or compaction did meet a bad block, it failed the drive.

**Fix.** The scrub reads the journal at least hourly, and `fsck` does too. Failing the drive on a find would let one `fsck` take
down all three. Instead, compaction moves the tail past the block, with its live records taken from the index, and then rewrites
both superblocks. The ring keeps each block's checksum in memory, so the chain continues after a lost block. The drive counts a
corrupt piece, which starts a scrub for any small piece whose inline checksums were lost. A replay ignores bad sectors beyond the head.

**Cost.** 4 bytes of memory per journal block, and one read of the journal per hour.

Damage that the scrub has not seen is [salvaged at the start](journal-damage-fails-drive-at-start.md).

**Tests.** `LatentDamageTest.TheScrubAndFsckRepairJournalsWithoutFailingADrive`, and `DriveCorruption.VerifyingTheJournalRepairsEveryBlockForBothSuperblocks`,
`CompactionPassesDamagedJournalBlocks` and `AReadThatMeetsADamagedJournalBlockHasItReplaced`. The last replaces a test that
required the drive to fail.
