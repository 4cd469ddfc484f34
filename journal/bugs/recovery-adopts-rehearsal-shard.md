# A recovery replaced a real shard by that of a rehearsal

- **Found by** a tester (a model).
- **Symptom.** One real server listed a rehearsal. `recover-quorum` said that there was nothing to recover, but the real manager then had the rehearsal's shard, and 20 of 20 newer files gave `ENOENT`.
- **Cause.** The survey followed the server's `servers` into the rehearsal, whose later generations hid the real replicas. With no group lost, the command published them without checking the lineages.
- **Fix.** The survey counts the servers on the other side of a rehearsal as silent, and refuses a configuration that lists both sides. The lineages are checked even if no group is lost, and the manager refuses `RecordRecovery` for another lineage. See [copy-isolation.md](../copy-isolation.md).
- **Cost.** An interrupted recovery is completed only once the reachable servers of another `dcfs init` are stopped.
- **Test.** `test_a_recovery_ignores_a_rehearsal_that_a_server_lists` and `test_a_command_refuses_a_configuration_with_both_clusters`.
