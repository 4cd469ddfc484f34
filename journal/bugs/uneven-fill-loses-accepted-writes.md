# Unevenly filled drives could not store accepted writes after two losses

**Found by** the recovery developer (a model), in fault seed 97 with the Raft change of d3c4ae0, which was reverted.

**Symptom.** Two of seven servers were about 20% full, and the others 95 to 100%. After two losses only two domains accepted writes. An accepted, unsynced write stalled for 20 s and was lost.

**Cause.** The budget limits the mean fill, so credit counted on space that only the emptiest servers had.

**Fix.** All credit must fit on the domains that remain without the two emptiest. See [the ledger](../space-ledger.md).

**Cost.** An uneven cluster waits for rebalancing, and is full earlier if that is off.

**Test.** `UnevenFillTest.AcceptedWritesAreStoredAfterTheLossOfTheTwoEmptiestServers`, which lost 16 MiB before.
