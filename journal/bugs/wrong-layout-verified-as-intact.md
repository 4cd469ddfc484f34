# A piece with the wrong layout was verified as intact

**Found by** the tester of the core fixes (a model), by reading. Reproduced in simulation.

**Symptom.** Readers and rebuilds refuse a piece whose stored layout differs from its stripe's, but `fsck` called it intact, and nothing repaired it.

**Cause.** `PieceRepairer::verify_piece` and the check of presence used only the stored layout, and the checksums do not cover all of it.

**Fix.** Such a piece is missing, as for a read, and is replaced once the other members have supplied it in the expected layout. It is not marked as
damaged before, so a report with a wrong layout harms nothing.

**Test.** `RepairTest.APieceWithAnotherLayoutThanItsStripeIsRepaired`.
