# A read failed if three pieces had bad blocks in different rows

**Found by** the tester of the operator's fixes (a model), from reading. A large read gave `EIO` until the servers had repaired the stripe.

**Cause.** A read gave up a whole piece for one bad block.

**Fix.** A range that fails for corruption is read in halves, down to one block. The tester of the history fixes (a model) then saw, from reading, that it
still waited 18 s and failed if one of the three pieces was on a lost or paused server. A bad block now splits the range whenever too few pieces are available.

**Cost.** A read of a stripe that is really lost makes up to 12 attempts before it fails. Three bad blocks in one Clay codeword can still need the repair.

**Test.** `LatentDamageTest.AClientReadsAStripeWithDamageInDifferentRowsOfFourPieces`, `StripeIo.AReadSurvivesALostServerAndBadBlocksInDifferentRowsOfTwoPieces`.
