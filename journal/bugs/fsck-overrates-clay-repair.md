# `fsck` called stripes degraded that nobody could read

**Found by** the tester of the operator fixes (a model), in the [repair by rows](repair-needs-whole-pieces.md). With one server lost and the
same row damaged in both parity pieces of a Clay stripe, reads gave `EIO` while `fsck` named no file as unavailable.

**Cause.** The plan asked only whether a block could be computed. Verifying it also takes the row's data checksums, which only the parity carries.

**Fix.** The plan, which the repair and `fsck` share, requires an intact source of those checksums. Using the checksums of damaged
blocks could save such stripes, but `fsck` could not predict that, and it was not built.

**Test.** `PartialStripeTest.ARowWithoutParityIsRestoredOnlyIfItsDataIsIntact`.
