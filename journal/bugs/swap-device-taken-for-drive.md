# A former drive that had become swap space was overwritten

**Found by** the operator tester (a model).

**Cause.** With the second superblock intact, only a partition table in block 0 counted as foreign. `mkswap` writes nothing else, so it looked like a damaged first superblock.

**Fix.** Block 0 is checked for the signatures of swap space, a hibernation image, RAID 1.1, LVM and BlueStore. Refusing any unknown block 0 was rejected: one
damaged sector would then fail a drive that has all its pieces.

**Test.** `FileDrive.TheLastSuperblockDoesNotClaimAnotherProgramsData`.
