# A recovery of an earlier cluster deleted all replicas of the present one

- **Found by** the tester of the operator fixes (a model). It was a regression of the exchange of generations.
- **Symptom.** A trial cluster had rehearsed a restore, and was initialized again with the same credentials. A spare server that had
  kept its `directory` was started, and every server deleted its replicas within seconds.
- **Cause.** Only the cluster id identified a generation, and that outlasts an `init`. Servers had begun to accept generations from
  any caller, and deleted superseded stores at once.
- **Fix.** A new manager draws a lineage id, which its map, its backups and every generation carry. Servers store it, and servers and
  clients ignore the generations of another lineage. Only a map or a recovery command changes a server's lineage. Superseded stores
  are renamed, not deleted.
- **Cost.** The operator deletes the renamed stores.
- **Test.** `GenerationTest.ARecoveryOfAnEarlierClusterSupersedesNothing`.
- Variants: rehearsal-supersedes-cluster.md and version-1-clusters-share-a-lineage.md.
