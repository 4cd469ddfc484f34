# The machines of a rehearsal joined the real cluster before their restore

- **Found by** a tester (a model).
- **Symptom.** One of them had the address of a removed server. All followed the real manager, and replaced each real server that rebooted. When they were stopped, 20 of 20 files gave `EIO`.
- **Cause.** The manager calls every absent server. A server without a lineage believed any caller, and passed the manager's addresses on.
- **Fix.** Such a server follows a caller only if it lists it, or if the caller's map has its id at its address. It uses no replica location that a seed without a map has merely passed on.
- **Cost.** A blank server with a new id must list a server of the cluster; that the cluster lists it no longer suffices.
- **Limit.** A blank machine with both the id and the address of a server that was not removed is that server to the cluster, and those that list it follow it.
- **Test.** `test_blank_machines_ignore_a_cluster_that_calls_them`.
