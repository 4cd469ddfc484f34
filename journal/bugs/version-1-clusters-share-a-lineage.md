# A directory of an earlier cluster of 0.1.0 retired the present one's replicas

- **Found by** the recovery fixer (a model), by reading.
- **Symptom.** A server with the `directory` of an earlier, recovered cluster with the same credentials was started during or after an upgrade. Every server retired its replicas.
- **Cause.** Format version 1 drew no lineage id, so all such clusters had 0. A server that had not learned its lineage believed any peer.
- **Fix.** The lineage of such a cluster is the format id of its first drive. A server without a lineage believes only a peer that is in contact with a manager.
- **Options.** A random id at the upgrade would differ between two generations of one cluster, and between the cluster and its old backups.
- **Cost.** Replicas that a recovery by 0.1.0 replaced, and that first return at the upgrade, run until the present manager has a quorum. Servers that saw the recovery refuse them.
- **Tests.** `GenerationTest.ASeedFromAnEarlierClusterSupersedesNothingAtAnUpgrade`, `InitsOfFormatVersion1HaveDistinctLineages`.
