# Restriping used up the drives with narrow stripes

**Symptom.** Ten servers held 8+2 stripes within their budget, and two drives failed. Redundancy had not returned after 5 simulated minutes.

**Cause.** The budget assumed 6+2 on the eight survivors, but their new groups are 4+2. [Wider groups](restriping-is-narrower-than-budget.md) were made only once a drive was full.
Evenly filled drives become full together, when the space is gone.

Earlier tests missed it because they stop servers: the grace period leaves 16 wide groups, which hold all of a small cluster's copies. A failed drive is `out` at once.

**Fix.** The wide groups are also made as soon as the stored bytes would not fit at the width of new groups.

**Test.** `NarrowRestripingTest`, which failed before.

**A second cause.** Copies also [narrowed their stripes around slow drives](../space-ledger.md#what-went-wrong). `SmallSurvivorTest` failed for that with eight servers and seed 2.
