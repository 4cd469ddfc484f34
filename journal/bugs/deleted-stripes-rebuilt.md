# Stripes whose deletion a server had missed were rebuilt

**Found by** the storage tester (a model).

**Symptom.** After a restart of five servers, reconciliation copied 220 MiB of deleted stripes, and writes gave `ENOSPC` for 23 s.

**Cause.** A task restored every stripe that had enough pieces, and one suffices at 1+2. The shard was asked only afterwards.

**Fix.** A task first asks about the stripes that a reconciled member lacks. Stripes of the last 20 s were still copied, because their id range was open.
The task now closes those ranges if a stripe lacks as many pieces as it has parity pieces. The real case wrote 5 to 53 MB in four runs before, and nothing in four runs after.

**Cost.** A call to the shards in such tasks. A closed range makes its client write its uncommitted stripes again.

**Limits.** A recent stripe that lacks fewer pieces looks like a write that is about to commit. It is completed, and collected 25 s later.

**Tests.** `StripesWhoseDeletionAServerMissedAreNotRebuilt`, `DeletedStripesOfAnOpenIdRangeAreNotRebuilt`.
