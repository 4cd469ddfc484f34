# A silent majority of the servers stayed up for 10 s (partly open)

- **Found by** a review of the documents (by a model).
- **Symptom.** After 14 or more of 24 servers were killed, the status showed them as up for 10 s instead of 2.
- **Cause.** When most heartbeats are late, the manager's leader assumes overload, because a rebuild would add to it.
- **Fix.** It then connects to each late server. One whose host refuses gets no extra time.
- **Cost.** One TCP connection per late server and silence.
- **Test.** `AMajorityWhoseProcessesHaveEndedIsDownWithinTheDownTimeout`.
- **Second fix.** While the assumed overload keeps a server up beyond its timeout, the health is at best `degraded` and the counts are inexact. It was `healthy`. `SilentMajorityTest` shows it.
- **Open.** Servers that hang or have lost power answer like those behind a saturated link: not at all. Marking them down would bring back
  the false failures under overload. `test_a_majority_of_silent_servers_is_down_after_2_seconds` now pauses them, and is an expected failure.
- **Nothing further was tried.** A paused process and one that is starved by overload both accept connections and send nothing, so a probe cannot tell them apart.
