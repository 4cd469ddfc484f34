# `EDQUOT` just after a deletion (E167, E168)

**Found by** a tester (a model), in two ways.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A full volume was emptied, a shard's leader failed within 0.5 s, and a write on another shard gave `EDQUOT` (E167) | The refusal rested on the silent shard's last known usage | It first waits up to 3 s for that shard, or for the root's, and then for the purge |
| Without a fault, a creation failed right after the removal of an inode on another shard than its directory (E168) | The removal returns before that shard has applied it, and the poll did not wait | A poll for one volume has the shards finish their decided transactions |

**Cost.** While a shard has no quorum, each refusal takes 3 s longer.

**Limit.** `fallocate` still compares its holes with the last known usage of a silent shard.

**Tests.** `QuotaTest.ADeletionHelpsAlthoughItsShardsLeaderFails` and `ARemovalOnAnotherShardHelpsAtOnce`.
