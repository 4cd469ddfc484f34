# `fsync` failed in a half-empty cluster while a server was down

**Found by** the fault simulation (seed 1048 on `f84a806`, with 6 servers and the fault "full cluster"): `ENOSPC` from `fsync` after 25 s, with 5 drives up
of which 2 accepted writes.

**Cause.** Clients that avoid slow servers can fill three drives within one heartbeat. A stripe needs three domains, and rebalancing waited for the server that was down.
That the seed's drives filled in this way is inferred: the test gives the same error.

**Fix.** Rebalancing runs in that state.

**Cost.** The writes still stall until the moved slots are deleted, which takes 10 s after the move.

**Test.** `SkewedWriterTest.AcceptedWritesAreStoredAfterThreeDrivesHaveTakenAllOthersWhileAServerIsDown`. Its first version synced 61 MiB into three drives that hold 61 pieces, and so
passed with only 8 of 12 seeds. It now syncs 56 MiB before it overfills them, and runs with 12 seeds.
