# A stall or an overload cost healthy writers their data

**Found by** fault tests on real processes, which a model ran.

**Symptom.** A stall of 4 s made a mount lose the writes to a file that nobody else needed. A pause of all servers, a saturated link or
overloaded drives gave writers `EIO`. In an outage, a killed process took 25 s to exit for each of its files.

**Cause.** Fencing closed the whole session. Timeouts measured elapsed time, also in queues that advanced and during pauses. The kernel waits
for the `FLUSH` of each descriptor, even after `SIGKILL`.

**Fix.** The shard revokes leases file by file. Timeouts measure silence or a lack of progress. The mount cancels the slow requests of killed threads.

**Cost.** A call can wait for a slow client without a limit, while that client progresses.

**Tests.** `RevocationTest`, `OverloadTest`, `test_killed_processes_exit_during_an_outage_and_lose_no_writes`.
