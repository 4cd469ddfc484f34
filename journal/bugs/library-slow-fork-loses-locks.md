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
`RenewSession` has a new field, which 0.2.0 ignores.

**Tests:** `AnnouncedPauseTest`, `test_a_slow_fork_keeps_the_locks_of_the_parent`.

**Second fix:** A `fork` of over 17 s, or one that met a failover, still lost locks and buffered writes. A `fork` now commits all buffered writes first, and
the writes of other threads are synchronous until it ends, so its duration no longer matters for data. The shard logs the pause, and a new leader honors it. An announcement
waits for an election while servers answer. That costs a `fork` the commit and two log entries on each shard where it has locks or writers. Five tests of `AnnouncedPauseTest` failed before.

**Not fixable:** locks in a `fork` of over 17 s. The process cannot send, so the shard cannot tell it from a crashed host, whose locks must end. Any limit has this case. The holder gets `EIO`. Expected failure: `AnnouncedPauseTest.ItKeepsItsLocksFor22Seconds`.
