# Failovers and stalls kept a crashed client's files for any time

- **Found by** the core tester (a model), by reading. The history tester (a model) saw 8% of the space freed over 5 minutes after two clients were killed, while leaders kept changing.
- **Cause.** The 5 minutes counted a session's silence, which starts again with each new leader and after each stall of one.
- **Fix.** Each replica remembers when it applied the session's suspension. After 5 minutes from then, 25 s of silence suffice.
- **Cost.** A client that was silent before an outage of over 5 minutes has 25 s to return after it, unless the servers restarted.
- **Still open.** A replica that has restarted since the suspension counts from the start of its leadership. A stored time would need wall clocks that agree.
- **Tests.** `OpenOrphanTest.FailoversAndStallsDoNotRestartTheFiveMinutes`, and `APausedClientHasTimeToReturnAfterALongPauseOfAllServers` for the 25 s.
