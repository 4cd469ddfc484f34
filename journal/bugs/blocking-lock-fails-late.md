# A blocking `flock` failed after 35 s of an outage

**Found by:** a tester (a model).

**Symptom:** `dcfs_flock` gave `EIO` after 35 s, against an `io_timeout` of 30 s.

**Cause:** The request's wait of 10 s was added to a timeout that already counts from the shard's last answer.

**Fix:** It is not added.

**Cost:** None.

**Tests:** `OutageDeadlineTest.AWaitForALockFailsWithinTheTimeout`.
