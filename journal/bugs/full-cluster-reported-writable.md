# A full cluster reported that it accepted writes

- **Found by** a fault tester (a model).
- **Symptom.** While `df` said 100%, the status, the page and the metrics said 65 to 78% used and `accepts_writes 1`.
- **Cause.** They showed the raw capacity, and ignored the fill limit that refuses writes.
- **Fix.** All three say that the cluster is full, and `accepts_writes` is false. `health` stays `healthy`, because it means redundancy
  ([space-credit.md](../space-credit.md#options)).
- **Test.** `FullClusterTest.RefusesWritesAndStillDeletesAndRebuilds` checks the status. No test checks the page or the metrics for this.
