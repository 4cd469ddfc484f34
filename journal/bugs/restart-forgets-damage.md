# A restart made an unreadable file look healthy

**Found by** the core tester (a model). A stripe with three corrupt pieces made the status `unavailable`. After a restart of all
servers it was `healthy`, and the file still gave `EIO`.

**Cause.** The list of corrupt pieces is only in memory, and reconciliation compares inventories, not contents.

**Fix.** The manager stores whether a drive has unrepaired pieces. If such a drive is reopened, it is scrubbed again, and the cluster is
`degraded` or worse meanwhile. A journal record for each damaged piece would have needed a new drive format.

**Cost.** A whole scrub after each restart of such a drive, which counts its corrupt pieces again.

**Test.** `LatentDamageTest.ARestartDoesNotHideAnUnavailableStripe`.
