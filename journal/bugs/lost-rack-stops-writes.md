# One lost rack stopped all writes

**Found by** a tester of large clusters (a model).

**Symptom.** Six racks at 80% lost one. Once it was `out`, `df` fell from 464 to 232 MiB, and every write gave `ENOSPC` on a `healthy` cluster with drives 59% full.

**Cause.** The budget always left out the two largest domains in service, so each loss reserved two further ones.

**Fix.** The budget counts the lost capacity of up to two domains as if it were present. It leaves out the two largest domains, so it still fits on the survivors.
The status says how many more losses can be rebuilt. Removing a lost server now lowers the budget, so `dcfs remove` checks it, as a drain does.

Counting only domains that are wholly `out` was rejected: the loss of one server of a two-server rack stopped the writes too.

**A regression**, found by a tester of the fix (a model). Replacements with new ids raised `df` from 464 to 557 MiB on twelve live servers, because the lost ones still counted, and users
filled the reserve. Drives now record when they registered, and the budget is the largest of the present cluster's and of those from before each loss. Letting new capacity cancel
lost capacity was rejected: servers that are added to other racks would then lower the budget.

**A replacement within the grace period** still counted together with the lost server, for good, because a loss dated from when the drive became `out`. Drives now record when their outage began.
While one is only `down`, later capacity up to its size is left out of the budget.

**Cost.** A cluster that is filled while two domains are `out` has no reserve left. `ShrunkenClusterTest` relied on one, and now removes its lost servers first.

**Tests.** `LostDomainTest`, whose four cases failed before, `ReplacedDomainTest` and `RemovedDomainTest`.
