# A drive that had become a RAID member was still used

**Found by** the tester of the operator's fixes (a model), from reading. `mdadm` writes a header of version 1.2 at 4 KiB, and a server that found its
first superblock intact wrote to the array's member.

**Cause.** Foreign data was looked for only if the first superblock was invalid.

**Fix.** Each opening looks for the signatures of twelve formats that keep their header beyond block 0. The existing rule, that any unknown block in the
journal area is foreign, is not applied there: a torn write would fail a drive after a power cut. It does apply once a block in use is overwritten.

**Cost.** Five reads at each opening. Headers at the end of a device (RAID 0.90 and 1.0) are not looked for, because a client can store any bytes
there. Their data starts in block 0. The tests write the magic numbers; no real `mdadm` was run.

**Tests.** `FileDrive.TheFirstSuperblockDoesNotClaimAnotherProgramsData` and `AJournalThatAnUnknownProgramHasOverwrittenIsNotSalvaged`.
