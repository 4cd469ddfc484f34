# Each stall of the manager restarted the grace period

- **Found by** a fault tester (a model).
- **Symptom.** With brief stalls of the manager's leader, a dead server was `out` after 600 s instead of 60.
- **Cause.** A stall made every server look late, which counted as a mass failure.
- **Fix.** Lateness excludes the leader's own stalls ([local-faults.md](../local-faults.md#late-heartbeats)).
- **Cost.** A silent majority is `down` only after 10 s, at any cluster size: `test_a_majority_of_silent_servers_is_down_after_2_seconds`.
- **Test.** `ClusterSizeTest.StallsOfTheLeaderDoNotRestartAGracePeriod`.
