# Three bad blocks in different rows were never repaired

**Found by** the core tester (a model). One bit flipped in each of three pieces of a stripe. The file read correctly, but `fsck` named it
as unavailable, nothing repaired it, and two later losses destroyed it.

**Cause.** A repair or rebuild dropped a whole piece for one bad block, and `fsck` counted pieces.

**Fix.** When whole pieces do not suffice, `StripeFetch` reads the damaged ones around their bad sectors, and `PartialStripe` computes
the missing blocks one by one. `VerifyPieces` returns the intact blocks of a corrupt piece, and `fsck` applies the same plan to them.

**Cost.** One optional field. The usual paths are unchanged.

**Limit.** Clay couples the blocks of a 128 KiB codeword, so damage to three pieces within one codeword is not always repairable.

**Tests.** `LatentDamageTest.DamageInDifferentRowsOfFourPiecesIsRepaired`, `ARebuildUsesTheIntactBlocksOfDamagedSources`, and `PartialStripeTest`.
