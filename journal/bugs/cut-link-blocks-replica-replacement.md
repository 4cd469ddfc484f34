# One cut link blocked the replacement of a replica, a handover, and audits

- **Found by** the history testers (models), by reading and then with a firewall rule.
- **Symptom.** With the link from a group's leader to the only spare server down, the group stayed at four replicas, and an event came every 5.5 s. With other
  links down, `maintenance enter` timed out, and the cluster stayed `degraded` after a restore or three restarts.
- **Cause.** `CreateReplica`, `TransferLeadership`, `SurveyDrives` and `VerifyPieces` were only sent directly. Raft's own messages have no relay, and nothing moved the leader.
- **Fix.** Those calls use relays. When a learner on a server that is up has failed, the manager pings it through the group's leader. If that fails, the leadership
  goes to a voter through which the ping succeeds, so a server that nobody reaches causes no handover. The spreading of leaders then avoids the evicted server while the link
  is down; without that, `RedundancyReturnsForGoodWhileTwoOfFiveServersHaveNoLink` failed.
- **Cost.** One failed learner and one handover before the replacement.
- **Not changed.** `DeleteReplica` stays direct, so a removed replica's store stays until the link returns. A founding member that misses its `CreateReplica` is replaced like a lost one.
- **Tests.** `CutOffSpareTest`, `CutOffSurveyTest`, and `TheManagerSearchesForMissingStripesThroughRelays` and `AShardLeaderWithoutALinkToTheManagersLeaderEntersMaintenance` in `CutOffLeaderTest`.
