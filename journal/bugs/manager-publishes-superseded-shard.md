# The manager published the members of a superseded shard

- **Found by** `RandomRecoveryTest`, after the recovery fixer (a model) added lost stores, partitions, drains and wrong clocks to its draws.
- **Symptom.** After a recovery and a power cut, the status reported a shard without a quorum for good, although it had a leader.
- **Cause.** The manager's leader finds the shards through its server's copy of the map. A server without its `generations` store had taken that from
  the old manager, so the leader asked the old shard and published its members. Those then retired, and the map led to no replica.
- **Fix.** A new leader first tells its server the shards' generations from its own state, which covers all its calls. It also discards a status of an older generation.
- **Cost.** None.
- **Test.** `GenerationTest.TheManagerDoesNotPublishTheMembersOfASupersededShard`.
