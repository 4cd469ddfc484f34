# Clients that crashed now and then kept all deleted files

- **Found by** the hour of faults on five servers (`dcfs bench faults --servers 5 --drives 2 --drive-size 1536MiB --seed 302`).
- **Symptom.** The cluster grew from 1,700 to 10,380 pieces in 45 minutes, with a constant amount of named data. It shrank once, after 7 minutes without a client crash.
  At 38 minutes, writes waited for up to 10 s. That began when two drives failed, and ended within 0.3 s of their return. The retained files had filled the smaller budget, so the writes waited for credit.
- **Cause.** A new leader assumes that a session which does not return may have every older inode open. That included the orphans which only an earlier crashed client
  kept. So each client that crashed near a failover kept all of them for another 5 minutes.
- **Fix.** The entry that suspends a silent session, which is repeated every 5 s, also lists the live sessions, their lowest orphan mark, and the orphans up to it that any of them has open.
  A new leader excludes the other orphans from its assumption, and stores that mark when it suspends such a session. There are such entries whenever a crashed client keeps files.
- **Cost.** Two optional fields in the record of a dormant session, with 8 bytes for each live session. Earlier versions copy and ignore them, and keep more files.
- **Limits.** A session that is under 5 s old at the failover still keeps everything. A forked child that reopens an orphan [erases the list](reopened-orphan-lost-in-failover.md).
- **Tests.** `OpenOrphanTest`: `ClientsThatCrashWithAllServersDoNotKeepTheOrphansOfEarlierCrashes`, `AClientThatPausesAtAFailoverKeepsItsFilesBeyondTheTimeOfACrashedClient`, and
  `AClientThatReturnsAndPausesAgainAtAFailoverKeepsItsFile`, which guards against purging too early.
