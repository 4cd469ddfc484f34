# A stall of all servers ended every leadership

- **Found by** the fault simulation, seed 137.
- **Symptom.** A client was cut off during a stall of 1.5 s. The shards' next terms [kept every deleted file for it](failover-keeps-deleted-files.md), and a cluster that had been emptied gave `ENOSPC`.
- **Cause.** Followers counted their own stall as the leader's silence, and campaigned as soon as they resumed.
- **Fix.** A follower whose election timer fires over 100 ms late waits for the next heartbeat, once for each contact with a leader. A real failover beside a silent client still keeps those files.
- **Cost.** An election starts up to 350 ms later if the leader is lost while its followers are stalled.
- **Test.** `ALeaderStaysThroughAStallOfTheWholeGroup`.
