# The status reported a loss of metadata on a healthy cluster

- **Found by** the operations tester and the tester of the core's leads (models).
- **Symptom.** After 8 of 56 handovers of the manager, a status said `critical` or `unavailable`. Right after `init`, a healthy status listed
  working shards as without a quorum.
- **Cause.** Missing evidence counted as a loss: a new leader had not yet asked a Raft group for its members' progress, or a server's last heartbeat
  was older than its replica.
- **Fix.** A new leader's status waits for the first observation of each voter, and until then such a voter makes it `degraded` at worst.
  `is_reported_absent` is the one rule for what a heartbeat proves.
- **Cost.** In the first 3 s of a leader, a status can wait for a Raft group that has no leader, within its existing limit of 3 s.
- **Tests.** `StatusStaysHealthyThroughHandoversOfTheManager`, `NewShardTest.IsNotListedWithoutAQuorum`.
