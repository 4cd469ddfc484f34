# A leader at a new address took the cluster down

- **Found by** a fault tester (a model).
- **Symptom.** The manager's leader was restarted at a new address, won the election, and nobody could reach it. Changing all addresses left
  no quorum.
- **Cause.** A membership holds addresses, so a moved replica advertised its old one.
- **Fix.** A replica announces its new address, which overrides the recorded one until that is replaced
  ([finding-replicas.md](../finding-replicas.md#addresses)).
- **Cost.** The first version let [a duplicate of a server vote](duplicate-server-splits-raft-group.md).
- **Tests.** `test_every_address_changes`, `MovedLeaderTest.IsReachedBeforeTheMapHasItsAddress`.
