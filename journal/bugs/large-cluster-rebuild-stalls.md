# Rebuilds stalled in large clusters

- **Found by** a fault tester (a model).
- **Symptom.** A rebuild could stall on 1,000 servers, and never completed on 240 machines. `dcfs init` of 1,000 servers failed on one slow
  connection.
- **Cause.** Slowness made more work: timeouts, handovers, new connections and repeated slot reports
  ([large-clusters.md](../large-clusters.md)).
- **Fix.** The manager's load has fixed bounds ([manager-load.md](../manager-load.md)), and connections stay open
  ([connections.md](../connections.md)).
- **Cost.** At full size, the status is `degraded` for a projected 40 s after a failover.
- **Still open.** Doubling 120 machines makes a rebuild only 1.25 times as fast
  ([performance.md](../figures-before-0.5.md#measurements-on-separate-machines)).
- **Tests.** `LargeClusterTest`, `ManagerLoadTest`.
