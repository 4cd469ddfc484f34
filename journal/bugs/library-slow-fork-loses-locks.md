# A slow `fork` lost the parent's locks

**Found by:** the tester of client leads (a model).

**Symptom:** From about 70 GiB of mapped pages, `fork` took over 3 s on a busy machine. Another client then got the parent's
`flock`, and the parent's descriptor gave `EIO`.

**Cause:** No lease is renewed during a `fork`, so the shard treats the client like a paused one.

**Tried:** Leaving the event loops running cannot help, because glibc holds the locks of `malloc` throughout. In a C program with
25 GiB mapped, a thread that only allocated stalled for all of the fork's 0.65 s.

**Fix:** Before a `fork`, a client that has locks or writable files announces a pause in a renewal, and after it withdraws that. Meanwhile the shard
does not count it as silent, for up to 17 s. The client's own lease still ends after 2.8 s, so no safety argument changes. It first releases the write leases
that cover no buffered write, because the `open` of a lock file would otherwise wait for the `fork`. The tester of the client fixes (a model) then lost a recalled write in
two forks of 11 s, because its commit did not fit between them. A `fork` now waits up to 0.5 s for the commits that are due.

**Cost:** Two renewals and those releases for such a `fork`, and up to 1 s in an outage. A process that is killed inside its `fork` delays others by up to 17 s instead of 3 s.
`RenewSession` has a new field, which 0.2.0 ignores. A new leader does not know of the pause.

**Tests:** `AnnouncedPauseTest`, `test_a_slow_fork_keeps_the_locks_of_the_parent`.

**Open:** a `fork` of over 17 s, and one that meets a failover. No fix was tried for either. A longer limit would let a process that dies in its `fork` block others beyond the 25 s
after which their calls fail. A new leader could learn of the pause only from the log, which would cost each `fork` two commits on each shard. The holder gets `EIO` in both cases.
Expected failures: `ItKeepsItsBufferedWritesFor22Seconds` and `ItKeepsItsBufferedWritesThroughAFailover`.
