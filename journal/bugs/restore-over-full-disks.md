# `restore` replaced replicas that a full disk had stopped

- **Found by** the operator tester (a model).
- **Symptom.** All five replicas of a shard stopped with `ENOSPC`. The tools advised `restore`, which deleted the intact stores.
- **Cause.** The survey listed only running replicas, and the new ones went to the same full servers.
- **Fix.** The survey reports stopped replicas and disk faults. A recovery refuses while a lost group has a stopped replica, and
  prefers servers without a fault. `status` first advises freeing space.
- **Cost.** To recover without such a replica, the operator must stop its server.
- **Test.** `RecoveryExclusionTest.ReplicasThatAFullDiskHasStoppedAreNotTakenForLost`.
