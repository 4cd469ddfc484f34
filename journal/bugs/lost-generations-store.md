# Servers without their `generations` store deleted pieces for a superseded manager

- **Found by** the recovery fixer (a model), by reading, and then reproduced.
- **Symptom.** After `recover-quorum` and a power cut, the lost replicas returned and elected the old manager. Servers that had lost their
  store followed it, and deleted the slots that had moved since: 13 or 14 of 40 synced files.
- **Cause.** The generation was stored beside the replicas, but it protects what is on the drives.
- **Fix.** The superblock has the manager's first term, durable before the first piece of that generation. While a drive knows a later
  generation of its lineage, the map does not count as current, so nothing is written, deleted or formatted. The drive also tells its
  server, which passes the generation on and so ends the old manager.
- **Cost.** One superblock write per recovery. Directories that are all rolled back to before a recovery now need a restore.
- **Test.** `GenerationTest.ServersWithoutTheirStoreOfGenerationsDeleteNothingForASupersededManager`, which replaces the expected failure with real processes.
