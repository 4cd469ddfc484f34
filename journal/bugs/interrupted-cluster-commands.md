# An interrupted `cluster up` or `cluster restart` could not be run again

- **Found by** the operations tester (a model).
- **Symptom.** A repeated first `up` waited 3 minutes and failed. A repeated `restart` was refused, because another server was still in maintenance.
- **Cause.** `up` took cluster.json for a formed cluster, and `restart` always began with the lowest id.
- **Fix.** cluster.json records whether the initialization has ended, and `up` completes it. Termination signals wait until that file describes the
  created files and processes. `restart` begins with the servers in maintenance, and names the draining ones that it skips.
- **Cost.** None.
- **Tests.** `test_an_interrupted_first_up_can_be_repeated`, `test_a_rolling_restart_begins_with_the_server_in_maintenance`.
