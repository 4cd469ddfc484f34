# `EDQUOT` just after a deletion (E167, E168)

**Found by** a tester (a model), in two ways.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A full volume was emptied, a shard's leader failed within 0.5 s, and a write on another shard gave `EDQUOT` (E167) | The refusal rested on the silent shard's last known usage | It first waits up to 3 s for that shard, or for the root's, and then for the purge |
| Without a fault, a creation failed right after the removal of an inode on another shard than its directory (E168) | The removal returns before that shard has applied it, and the poll did not wait | A poll for one volume has the shards finish their decided transactions |

**Regression.** A tester (a model) found that such a poll fails on a healthy shard whose transaction is in doubt. That shard then got no shares, and its usage was never updated. The coordinator now also sends the plain poll, and uses it if the other fails (`ATransactionInDoubtDoesNotFreezeTheSharesOfItsShard`).

**Cost.** While a shard has no quorum, each refusal takes 3 s longer.

**Tests.** `QuotaTest.ADeletionHelpsAlthoughItsShardsLeaderFails` and `ARemovalOnAnotherShardHelpsAtOnce`.
