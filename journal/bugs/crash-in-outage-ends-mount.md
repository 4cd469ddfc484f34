# A mount that crashed in a long outage ended (U16, in part)

- **Found by** a tester (a model).
- **Symptom.** The successor gave up after `io_timeout`, and the mount gave `ENOTCONN` from then on. No signal interrupted the calls meanwhile.
- **Cause.** A client cannot start without the cluster map.
- **Fix.** The mount keeps a copy of its map in the restart log, at most 1 s old. If no server answers its first attempt, the successor starts from that, like a client that has been cut off.
- **Rejected.** Failing the requests without a client: releases, unlocks and write-backs would each have needed a second implementation.
- **Cost.** One copy of the map, with at most about 4,096 groups, in each second in which it changes.
- **Test.** `test_a_mount_that_crashes_in_a_long_outage_outlasts_it`.
