# `recover-quorum` took a replica that was older than the backup (L61)

- **Found by** a tester (a model).
- **Symptom.** The files in between were lost, after only a hint. A former member passed too if it was also the only survivor of the manager, whose old state still listed it.
- **Cause.** Nothing outside the lost replicas knew the backup's positions.
- **Fix.** The [data drives store them](../restore-marks.md), and the command refuses an older survivor of a shard. For the manager it compares the epoch of the newest map, because a paused server still has an old one. `restore` names each source that is older.
- **Cost.** A backup makes one call to each server.
- **Test.** `LaggingMemberTest`, `IsolatedManagerReplicaTest` and `LastSurvivorTest`.
- **Open.** A backup of release 0.5.0 or earlier has left no positions, so the hint remains until the next one.
