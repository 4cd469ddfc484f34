# A lock on an unreachable shard fails its holder's changes on other shards (open)

- **Found by** reading.
- **Symptom.** After 25 s, such a change gives `EIO`.
- **Cause.** The client cannot tell a shard without a quorum from a partition, in which the shard may have given the lock to another client.
- **Fix.** None is safe. Allowing the change would bring back [the changes after a lost lock](changes-after-lock-loss.md), which lost a committed SQLite row.
- **Cost.** None.
- **Test.** None.
