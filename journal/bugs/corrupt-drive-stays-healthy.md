# A drive full of corrupt pieces stayed healthy

**Found by** a fault tester (a model). Readers repaired the data pieces of a corrupt drive, but its parity stayed corrupt under a
`healthy` status, and two later losses made synced data unavailable.

**Cause.** Readers never read parity, and their finds started nothing but the repair of one piece.

**Fix.** The first corrupt piece starts a scrub of the drive, and the cluster is `degraded` until it ends.
[local-faults.md](../local-faults.md#corrupt-pieces) has the details.

**Test.** `CorruptDriveTest`.
