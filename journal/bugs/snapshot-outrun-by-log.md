# A replica could not catch up with a busy shard

- **Found by** a reader of the journal (a model).
- **Symptom.** If a shard logged 1 GiB during a snapshot transfer, the follower needed another snapshot, and so on for ever.
- **Cause.** The log that a leader kept for a follower had a fixed limit, while a transfer's duration grows with the state. The limit also counted entries that the follower had already received.
- **Fix.** The limit applies to what the follower lacks, and grows by four times the bytes of its snapshot.
- **Cost.** During a catch-up, the leader's log can reach 1 GiB and four times the size of the state.
- **Test.** `LogRetentionTest`.
