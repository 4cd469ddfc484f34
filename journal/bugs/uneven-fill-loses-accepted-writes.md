# Unevenly filled drives cannot store accepted writes after two losses (open)

**Found by** the recovery developer (a model), in fault seed 97 with the Raft change of d3c4ae0, which was reverted.

**Symptom.** Two of seven servers were about 20% full, and the others 95 to 100%. After two losses only two domains accepted writes. An accepted, unsynced write stalled for 20 s and was lost.

**Cause.** The two had been slow, so the clients presumably avoided them. The budget limits the mean fill, and the reference fill follows the fifth emptiest domain, so nothing stopped the other five.

**Open.** No fix was tried, for lack of time. A bound on the reference fill needs a sweep of the full-cluster simulations, because it could refuse writes that have credit.

**Test.** None. The seed depends on that timing, and no direct reproducer was written.
