# The wait for a paused voter ended in `EIO`

- **Found by** the fault simulation, seed 169.
- **Symptom.** After a power cut with one frozen server, a rename failed. With a cut of 12 s and a paused voter, so did reads, writes, creates and `statfs`.
- **Cause.** [The election waits for 20 s](election-passes-over-slow-voter.md). Calls count their 25 s, and reads their 18 s, from the start of the power cut. A shard could also revoke the lease of a writer that no drive served, because drives open only under a manager.
- **Fix.** The candidate reports its wait, and servers pass the manager's on with the map. These timeouts count from the last report. A candidate reports for at most 20 s between two leaders.
- **Cost.** If more domains fail during the wait, `EIO` comes 25 s after the last report, whichever group made it.
- **The simulation was wrong too.** Its listener charged a whole backlog of handshakes in one turn, so in seed 169 a fault that ended after 12 s froze the server for 46 s. It now uses the TCP transport's `HandshakeScheduler`. **This changed the model after a failure**, and gave seed 169 other timing: its election waits for 9.6 s, until the fault ends, and it passes. `PausedVoterTest` keeps the frozen voter.
- **Still open.** For a voter that is only slow, [the wait is shorter now](../starved-voter.md). For a paused one, the delay itself, up to 20 s: `test_a_paused_server_delays_the_first_call_after_a_power_cut_by_at_most_5_seconds`. Skipping the wait if the four other logs and counters agree was rejected. They also agree if two replicas were copied while the other two were stopped, and later restored, which is the loss that the wait prevents.
- **Test.** `PausedVoterTest`.
