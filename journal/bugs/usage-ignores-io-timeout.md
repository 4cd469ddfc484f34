# `usage`, the trash and volume lookups ignored `io_timeout`

**Found by:** a tester (a model).

**Symptom:** With an unlimited `io_timeout`, `dcfs_get_usage` gave `EIO` after 25 s.

**Cause:** Each call without a session had its own fixed timeout.

**Fix:** They take it from `ClusterClient::get_outage_timeout()`.

**Cost:** None.

**Tests:** `OutageTest`, which now also calls `measure_usage`.
