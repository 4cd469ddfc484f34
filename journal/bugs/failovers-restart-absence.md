# Failovers and stalls kept a crashed client's files for any time

- **Found by** the core tester (a model), by reading. An hour of `dcfs bench faults` then filled its cluster in 40 minutes, with 2.76 GiB of stripes for 8 MB of files.
- **Cause.** The 5 minutes counted a session's silence, which starts again with each new leader and after each stall of one. A client that crashed together with a leader kept every older file for that time.
- **Fix.** The leader sums the seconds in which a session is silent, and every 5 s repeats its suspension with that sum, which the session's record stores. No wall clock is involved, and outages do not count.
- **First attempt.** Each replica remembered when it had applied the suspension. That does not outlast restarts, and in that hour every server restarts within minutes.
- **Cost.** Up to 60 more log entries for a crashed client, each with its list of inodes. Each failover loses up to 8 s. The field is new. Version 0.2.0 copies and clears it with that list.
- **Tests.** `OpenOrphanTest.FailoversAndStallsDoNotRestartTheFiveMinutes`, `RestartsOfAllServersDoNotRestartTheFiveMinutes`, and `APausedClientHasTimeToReturnAfterALongPauseOfAllServers`.
