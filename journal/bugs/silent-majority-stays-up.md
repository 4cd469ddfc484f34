# A silent majority of the servers stayed up for 10 s (O4)

- **Found by** a review of the documents (by a model).
- **Symptom.** After 14 or more of 24 servers were killed, the status showed them as up for 10 s instead of 2.
- **Cause.** When most heartbeats are late, the manager's leader assumes overload, because a rebuild would add to it.
- **Fix.** It then connects to each late server. One whose host refuses gets no extra time.
- **Cost.** One TCP connection per late server and silence.
- **Test.** `AMajorityWhoseProcessesHaveEndedIsDownWithinTheDownTimeout`.
- **Second fix.** While the assumed overload keeps a server up beyond its timeout, the health is at best `degraded` and the counts are inexact. It was `healthy`. `SilentMajorityTest` shows it.
- **Third fix.** Servers that hang or have lost power answer like those behind a saturated link: not at all. The status now shows each as `down` after its timeout, which is what that state means.
  The map still keeps it up for 10 s, so no rebuild adds to an overload. Under overload, the status can therefore show a live server as `down`, without an event.
  `SilentMajorityTest` and `test_a_majority_of_silent_servers_is_down_after_2_seconds` show it.
- **A regression**, found by a tester of that fix (a model) before any release. The manager's reply said `down`, so `maintenance enter` took the failure for known to the manager, and was granted.
  The reply has the manager's own state again, and only `dcfs status` and the monitor convert it. `test_maintenance_is_refused_beside_a_majority_of_silent_servers` shows it.
