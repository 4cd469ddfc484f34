# A server that a cut link had evicted got no leader again

- **Found by** the tester of the core fixes (a model), by reading.
- **Symptom.** Once the server at the link's other end was gone, the spreading of leaders avoided the evicted one until the manager's leader changed.
- **Cause.** It waited for a ping to the old address to succeed.
- **Fix.** It remembers the server, and disregards the link while that is not up. [Probes](leader-spread-to-cut-off-server.md) have since replaced that memory.
- **Cost.** None.
- **Test.** `ALeaderThatWasCutOffFromALearnerLeadsAgainOnceThatServerIsGone`.
