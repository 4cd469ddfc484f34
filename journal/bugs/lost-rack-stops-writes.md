# One lost rack stopped all writes

**Found by** a tester of large clusters (a model).

**Symptom.** Six racks at 80% lost one. Once it was `out`, `df` fell from 464 to 232 MiB, and every write gave `ENOSPC` on a `healthy` cluster with drives 59% full.

**Cause.** The budget always left out the two largest domains in service, so each loss reserved two further ones.

**Fix.** The budget counts the lost capacity of up to two domains as if it were present. It leaves out the two largest domains, so it still fits on the survivors.
The status says how many more losses can be rebuilt. Removing a lost server now lowers the budget, so `dcfs remove` checks it, as a drain does.

Counting only domains that are wholly `out` was rejected: the loss of one server of a two-server rack stopped the writes too.

**Cost.** A cluster that is filled while two domains are `out` has no reserve left. `ShrunkenClusterTest` relied on one, and now removes its lost servers first.

**Tests.** `LostDomainTest`, whose four cases failed before, and `RemovedDomainTest`.
