# The scrub missed pieces on a server that restarts

**Found by** the core tester (a model). With four restarts per `scrub.interval`, 6 to 12 of 110 corrupt pieces were left after two intervals.

**Cause.** Each process started at a random slot, with no credit.

**Fix.** The superblock stores the last verified piece and when it was due, in bytes that were unused. The scrub continues there,
and the time since then counts as credit. A position derived from the wall clock would skip the same pieces at every regular downtime.

**Cost.** A superblock write at most every 2 s, and only when the scrub has advanced.

**Test.** `RepairTest.TheScrubContinuesAcrossRestarts`.
