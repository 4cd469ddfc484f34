# A lock that another thread took during a `fork` was lost

**Found by:** a tester (a model).

**Symptom:** While a `fork` committed the buffered writes, another thread took a `flock` on a shard on which the client had neither locks nor writers. The `fork` took 5 s, and another client got the lock.

**Cause:** The client decided once, at the start of the `fork`, which shards to tell of the pause, and then waited for commits while it still served calls.

**Fix:** While the client is pausing, a lock request or a write first announces the pause to its shard. A session that is not valid at the start announces it with its next renewal.

**Cost:** One renewal and one log entry for the first such call on a shard.

**Tests:** `AnnouncedPauseTest.ItKeepsALockThatFollowsItsAnnouncement`, `ItKeepsAWriteOfAFileThatItOpensAfterItsAnnouncement`.
