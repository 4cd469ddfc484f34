# Connecting failed after 4 s of an outage

**Found by:** a tester (a model).

**Symptom:** `dcfs_connect`, and a forked worker's first call, gave `EIO` after 4 s of a restart of 10 s.

**Cause:** The deadline was only the part of `io_timeout` above the default.

**Fix:** It is `ClusterClient::get_outage_timeout()`, as for the other calls without a session. The first call to the root shard waits 25 s instead of 20 s.

**Cost:** With wrong addresses, `dcfs_connect` and the commands that open files, such as `dcfs usage`, fail after 28 s instead of 4 s. `dcfs mount` still fails at once.

**Tests:** `test_connecting_outlasts_a_restart_by_default`.
