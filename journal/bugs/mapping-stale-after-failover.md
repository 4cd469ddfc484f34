# A mapping showed old bytes after a failover or a partition

- **Found by** the client tester (a model).
- **Symptom.** With 2 GiB mapped, a mount showed the old byte for 0.5 s after another mount's write had returned.
- **Cause.** The kernel drops about 4 GiB of pages per second. The client acknowledged a new leader's term when it had only started that, and at an
  expiry it had 200 ms before the shard revoked its leases.
- **Fix.** It acknowledges the term once the pages are gone, and meanwhile tells the leader so in its renewals. When a renewal is overdue, it starts to drop
  the pages early, in proportion to their number.
- **Cost.** After a failover, mutations wait for the slowest mount's pages, for up to 20 s. A renewal that is 0.5 s late can empty a cache of over 3.6 GiB.
- **Open.** A mount that is cut off has at most 2 s, which is too little for more than about 8 GiB. A longer lease for such a mount would have to be
  in the shard's log, and would exceed the 3 s that a failed client may cost others. It was not built.
- **Tests.** `ANewLeaderAdmitsNoWriteWhileAMountDropsItsPages`, `ACutOffMountStartsEarlyToDropManyPages`.
