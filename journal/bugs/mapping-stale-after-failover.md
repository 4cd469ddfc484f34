# A mapping showed old bytes after a failover or a partition

- **Found by** the client tester (a model).
- **Symptom.** With 2 GiB mapped, a mount showed the old byte for 0.5 s after another mount's write had returned.
- **Cause.** The kernel drops about 4 GiB of pages per second. The client acknowledged a new leader's term when it had only started that, and at an
  expiry it had 200 ms before the shard revoked its leases.
- **Fix.** It acknowledges the term once the pages are gone, and meanwhile tells the leader so in its renewals. When a renewal is overdue, it starts to drop
  the pages early, in proportion to their number.
- **Cost.** After a failover, mutations wait for the slowest mount's pages, for up to 20 s. A renewal that is 0.5 s late can empty a cache of over 3.6 GiB.
- **Variant.** A mount that is cut off had at most 2 s, which is too little for more than about 8 GiB. Its renewals now report the time that it needs, the shard logs an upper bound for later leaders,
  and after a revocation the changes of its open files wait for that time. Only open files count, and the invalidations of closed ones can use only half of the threads.
- **Rejected.** A longer session term for such a mount would delay every change of a directory that it has cached. A limit of 4 GiB on cached pages would make larger mapped data sets thrash.
- **Remains.** The wait ends after 17 s, which is about 75 GiB at the measured rate. A file that was opened after the last answered renewal is not covered.
- **Tests.** `ANewLeaderAdmitsNoWriteWhileAMountDropsItsPages`, `ACutOffMountStartsEarlyToDropManyPages`, `AWriteWaitsUntilACutOffMountHasDroppedItsPages`,
  `test_a_cut_off_mount_shows_no_old_byte_of_a_huge_mapping`.
