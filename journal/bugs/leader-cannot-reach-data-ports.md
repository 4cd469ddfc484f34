# A leader that could not reach data ports rebuilt, deleted and compacted nothing

- **Found by** the history tester (a model), with an egress rule on the leader's server.
- **Symptom.** If that server led the manager, a lost server was never rebuilt. If it led a shard, deleted files kept their space while the status
  was `healthy`. One cut link was enough to block the reconciliation of a restarted server.
- **Cause.** Calls to a leader had relays, but calls from it did not. `StartGroupTasks`, `DeleteStripes` and `CopyExtents` went only directly to the
  data port. The probes test inbound connections, so every server stayed up.
- **Fix.** `DataRouter` makes all three. After a call has failed, each further one pings the server directly, and then through up to eight
  random servers. A handover of the leadership was the alternative, but it does not help with a single cut link.
- **The first fix** kept one untested random relay for 5 minutes. The tester of the fixes (a model) found that each unreachable relay cost 51 s. It was
  also a regression: after an ordinary restart of a server, its deletions depended on a relay that could pause.
- **Cost.** `ForwardCall` lets a server, and no other role, reach data addresses. A relayed copy must end within the relay's longest timeout.
- **Tests.** `CutOffLeaderTest`. Three cases fail without any fix, and the other two with the first.
