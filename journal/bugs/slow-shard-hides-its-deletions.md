# `ENOSPC` right after a deletion, beside a slow shard (E53)

- **Found by** two runs on an overloaded machine, which were not examined. Reading the code (by a model) gave this cause, and the simulator reproduces the symptom with it.
- **Cause.** Before it refuses a write, the manager asks the shards what they will free. If one did not answer within 0.4 s, its previous answer counted, from before the deletion.
- **Fix.** Such a shard counts as covering any write.
- **Cost.** While a shard is that slow or has no quorum, a full cluster refuses a write after 26 s instead of 1 s.
- **Limit.** A write still waits only 4 s for the purge of an unlinked file.
- **Test.** `SlowShardTest`.
