# Moved slots counted twice, and caused ENOSPC

**Found by** the operator tester (a model).

**Symptom.** Writes to a full cluster that had just got a server failed with `ENOSPC`. Seconds later 7% were available.

**Cause.** A source keeps a moved slot for 10 to 14 s, and the stored bytes were the sum over all drives.

**Fix.** `SpaceAllocator` subtracts the bytes of rebalancing tasks for the 10 s in which their sources keep them. A slot still counts twice
during its copy and for up to 4 s before its deletion, so a blocked write also waits while slots move, and for up to 4 s if they have just moved.

The first version waited for 16 s after the last move. Filling a cluster can start a brief rebalancing, so `ENOSPC` then took 19 s in
`test_a_full_cluster_refuses_writes_and_still_deletes_and_rebuilds`, which allows 10. With the shorter wait, no call took 7 s in 24 runs of its fills.

**Cost.** On a full cluster that is rebalancing, `ENOSPC` takes up to 26 s. If the moves outlast that, it can come early by those remaining bytes.

Slots that moved off a server on probation still counted twice, which a reviewer (a model) found by reading. Every move off a drive that is up and in service is now subtracted.

**Tests.** `GrowingClusterTest` and `SpaceReserveTest.SlotsThatHaveMovedOffAServerOnProbationCountOnce`.
