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
- **Limits.** Clusters from version 0.1.0 all have lineage 0. A rehearsed restore that can reach the real cluster is a real recovery.
- **Test.** `GenerationTest.ARecoveryOfAnEarlierClusterSupersedesNothing`.
- **Open.** A rehearsal on fewer servers keeps the real addresses of the others, and its manager calls them. The real cluster then
  retires all its replicas. `test_a_rehearsed_restore_does_not_supersede_the_real_cluster` is an expected failure.
