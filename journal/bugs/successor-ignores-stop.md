# A successor that could not connect ignored signals and refusals

- **Found by** a tester (a model), on real processes.
- **Symptom.** After a crash with a revoked credential and `io_timeout=unlimited`, calls hung, and neither `SIGTERM` nor `umount -f` ended the process.
- **Cause.** The retry loop took each error for an outage, with the stop signals blocked, and did not watch the connection.
- **Fix.** It polls both between attempts, and a refused credential ends the mount.
- **Cost.** A mount that crashes while its credential is expired or suspended needs a new mount after `extend`.
- **Rejected.** A deadline after an upgrade: ending the mount would drop the stores to its mappings.
- **Tests.** `test_a_crashed_mount_with_a_revoked_credential_ends`, `test_a_successor_that_waits_for_the_cluster_can_be_ended`.
