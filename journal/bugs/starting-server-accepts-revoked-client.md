# A server without the cluster map accepted the revoked `client.pem` (U10)

- **Found by** a tester (a model).
- **Symptom.** After a power cut, while the manager had no quorum, the revoked client deleted 8 of 8 files.
- **Cause.** An empty map has no record of the revocation, and no minimum client level. A shard leads without a map.
- **Fix.** Until it has a map, a shard answers its clients with `kUnavailable`. It still serves renewals, recalls and releases, which access no file, so no session expires meanwhile. Those renewals report a stalled log: at first they did not, and calls never timed out (`PausedVoterTest`). An administrator's calls without a session are served. Pieces already needed the map.
- **Cost.** After a restart of all servers, metadata calls wait for the manager's quorum.
- **Test.** `test_a_shard_without_the_cluster_map_does_not_serve_the_revoked_shared_client`.
- **Open.** Such a server still answers the calls for its status.
