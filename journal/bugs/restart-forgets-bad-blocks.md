# A restart forgets the bad blocks of a drive (U4)

- **Found by** a reader of the code (a model), and reproduced on a loop device by another.
- **Symptom.** After a restart, a new piece in an unreadable block was acknowledged. The cluster was `healthy` with one spare piece fewer.
- **Cause.** Only the memory of `LocalDrive` had the blocks of earlier corrupt pieces, whose later writes are read back.
- **Fix.** The superblock lists them in bytes that were unused. They are added when the piece is found corrupt, and are durable before a record frees them.
- **Cost.** Writes to those blocks are read back until the drive is formatted. Beyond 51 extents, so are those in the smallest gaps between them. Blocks that an earlier release found are not listed.
- **Tests.** `LatentDamageTest.ABadRangeLeavesNoNewPieceCorruptAfterARestart`.
