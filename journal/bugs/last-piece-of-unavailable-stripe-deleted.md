# The last listed piece of an unavailable stripe was deleted

**Found by** the storage tester (a model), on real processes.

**Symptom.** Three of the four servers of a 2+2 stripe were `out` and swapped out, and then the fourth left. The status became `healthy`. On its return the server deleted
its piece, so the file gave `EIO` even with a second server back. A pause of 4 s instead deleted nothing, but also left the status `healthy` with an unreadable file.

**Cause.** Tasks rely on a reconciled member having every stripe of its slot. One that is swapped in beside an unavailable stripe lacks it. Without the last holder, no inventory
listed the stripe. The task counted none as unavailable, and the holder was not kept as a former member. A task on every member likewise released the absent former members,
and a failed drive was released although it could return.

**Fix.** While a group has unavailable, undecided or unlisted stripes, each of its drives that a task has not inventoried becomes an unlisted holder. The shards' stripes
are then searched for those without a piece. A failed holder is released only once that search and the task have found none.

**Cost.** A server that is lost for good meanwhile stays listed until `dcfs remove --force`. Each further outage in such a group starts one scan of the stripe records.

**Limits.** A stripe whose only reachable piece is on a former member is counted twice as unavailable, by the task and by the search. Until the search ends, the status can be `degraded`.

**Tests.** `LastPieceTest`. Both cases were rerun on 16 real servers: they fail without the fix, and pass with it.
