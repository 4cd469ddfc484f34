# The only replica with lost entries was deleted without a report

- **Found by** a tester (a model).
- **Symptom.** After the loss of L18, the last holder returned when its replacement was the leader. The manager deleted its stores, and the cluster was `healthy`.
- **Cause.** A removed replica learned of a divergence only from a leader among the members that it knew. No deletion compared logs.
- **Fix.** Every loss of committed entries leaves a term gap in the leader's log. `DeleteReplica` and `CreateReplica` carry those gaps, and a server that deletes a stopped replica asks for them. A store whose committed position they pass over is renamed and reported. A store that cannot be opened has no known position, and is still deleted once it is replaced.
- **Cost.** The manager's query of each group, once a second, scans the terms of the retained log.
- **Test.** `RolledBackQuorumTest.AHolderThatReturnsAfterItsReplacementIsKeptAndReported`.
