# After a pause, a long append was stored again under its lease

- **Found by** the history tester (a model).
- **Symptom.** A libdcfs process was paused for 23 s during an append of 300 MiB. After it had resumed, another client's read of that file waited for 21 s.
- **Cause.** The shard had closed the ranges of the first stripe ids. The client learned that only from the commit, for which it had taken the lease on the whole file.
- **Fix.** If the append has had no progress with a valid session for 16 s, it is stored again before it takes the lease. No message asks a shard whether a range is open, and withdrawing
  an append after its commit was refused would take back a size that others have seen.
- **Cost.** A stall of 16 to 20 s repeats the append without need. The repetition takes credit, so it can give `ENOSPC`, with nothing appended.
- **Limit.** By reading, a second such stall in the repetition, a wait of 20 s for the lease, or a group task that closes the range still stores it under the lease. It is repeated only once, because
  periodic stalls of 16 to 20 s would otherwise keep it from ending.
- **Test.** `WholeAppendTest.AfterAPauseItIsStoredAgainWithoutDelayingOthers`.
