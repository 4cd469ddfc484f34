# A damaged replica can be chosen as a recovery's source (no data is lost)

- **Found by** the operator tester (a model), by reading: the choice ignores a survivor's reported damage.
- **Tried.** On real processes, a table of the first of two survivors was overwritten or truncated, and `recover-quorum` was run. The first run stopped with RocksDB's
  checksum error and changed nothing. That read stops the replica, so the second run took the other survivor. All 3,000 names were kept, also with the second survivor damaged.
- **Not changed.** A replica with damaged files often has an intact state in memory, and may be the only one with the last changes, so it must stay a candidate.
  Falling back within one run would use an older source than the dry run printed. The runbook now says to run the command again.
