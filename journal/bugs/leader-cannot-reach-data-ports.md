# A leader that could not reach data ports rebuilt, deleted and compacted nothing

- **Found by** the history tester (a model), with an egress rule on the leader's server.
- **Symptom.** If that server led the manager, a lost server was never rebuilt. If it led a shard, deleted files kept their space while the status
  was `healthy`. One cut link was enough to block the reconciliation of a restarted server.
- **Cause.** Calls to a leader had relays, but calls from it did not. `StartGroupTasks`, `DeleteStripes` and `CopyExtents` went only directly to the
  data port. The probes test inbound connections, so every server stayed up.
- **Fix.** `DataRouter` makes all three. After a direct call has failed, a random server relays them. A handover of the leadership was the
  alternative, but it does not help with a single cut link.
- **Cost.** `ForwardCall` lets a server, and no other role, reach data addresses. A relayed copy must end within the relay's longest timeout.
- **Tests.** The three of `CutOffLeaderTest`, which fail without the fix.
