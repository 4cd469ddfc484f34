# Stripes whose deletion a server had missed were rebuilt

**Found by** the storage tester (a model).

**Symptom.** After a restart of five servers, reconciliation copied 220 MiB of deleted stripes, and writes gave `ENOSPC` for 23 s.

**Cause.** A task restored every stripe that had enough pieces, and one suffices at 1+2. The shard was asked only afterwards.

**Fix.** A task first asks about the stripes that a reconciled member lacks. This was in place when the report was rerun, and its
case passes. Stripes that were written in the last 20 s are still copied, because their id range is open, and are collected 25 s
later.

**Cost.** A call to the shards in such tasks.

**Test.** `StripesWhoseDeletionAServerMissedAreNotRebuilt`.
The open variant is the expected failure `test_recent_stripes_whose_deletion_a_server_missed_are_not_rebuilt`.
