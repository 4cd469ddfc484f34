# Two servers with slow drives made `close` take 17 s

- **Found by** a fault tester (a model).
- **Symptom.** With the drives of two servers at 2 MiB/s, `close` took 17 s.
- **Cause.** Stripes were rewritten onto the same slow servers, and outdated marks of slow drives evicted true ones.
- **Fix.** Drives are ranked by their delay, without a cap or eviction, and rewrites back off ([overload.md](../overload.md#design)).
- **Test.** `OverloadTest.TwoServersWithSlowDrivesCostFewRewrites`.
