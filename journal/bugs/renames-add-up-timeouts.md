# Renames on different shards added up their timeouts

**Found by:** a tester (a model).

**Symptom:** In an outage, three renames between directories failed after 25, 50 and 75 s.

**Cause:** The kernel runs one such rename at a time. A request that follows a timeout waits only 1.6 s, but only the session that had timed out knew of it.

**Fix:** The sessions share that time. It applies to a shard that has itself been silent for 22 s, plus the extension of `io_timeout`.

**Cost:** Each queued call still adds 1.6 s, as on one shard.

**Tests:** `OutageDeadlineTest.CallsThatRunInTurnShareOneTimeoutAcrossShards`.
