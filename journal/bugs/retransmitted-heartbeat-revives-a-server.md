# A retransmitted heartbeat brought a dead server back

- **Found by** the core tester's check of a history (a model).
- **Symptom.** A server died during a network cut. After the cut it was `up` for 2 s, and its grace period began again.
- **Cause.** Its kernel retransmitted the first heartbeat of the cut, which says that its predecessor was answered.
- **Fix.** Before such a heartbeat ends a silence, the manager connects to the server. After a refusal it counts as unanswered, so a live server behind a rejecting firewall returns with its next one.
  Always requiring two heartbeats would have delayed each return from a pause by 0.5 s.
- **Cost.** One TCP connection for each return from a pause, and up to 0.5 s if the manager's leader cannot open it.
- **Test.** `DelayedHeartbeatTest`.
