# A recovery took a replica or a backup of an earlier `init` as its source

- **Found by** the operator tester (a model).
- **Symptom.** After a lost quorum, `recover-quorum` preferred a trial cluster's replica, and `restore` its backup, to two current replicas. All files were lost, and some names read another file's bytes.
- **Cause.** Sources were ordered by term and index across lineages. The backup was compared only by cluster id, which outlasts an `init`.
- **Fix.** Before it chooses a source, a recovery requires one lineage of all replicas, stored generations and the running servers' map. The backup must have that lineage, or that of its original.
  A drive of the source's map with pieces of another lineage is refused too. A server that changes its lineage stores the previous one for the replicas that it had, because a refused server still follows the map.
  A copy of a copy now accepts the late drives of the first original.
- **The first fix** marked only replicas from before the process. The tester of the fixes (a model) kept a trial's server running, whose replica was then adopted. The server now
  notes its replicas with each map of its own lineage. Such a server still applies the new cluster's deltas to its old map, and needs a restart.
- **Cost.** The operator must stop the other lineage's server. `restore` loads the manager's state from every backup. `KnownServers` and `SurveyServer` have an optional field each.
- **Regressions**, both fixed: [restore-refuses-own-backup.md](restore-refuses-own-backup.md) and [backup-from-before-two-moves.md](backup-from-before-two-moves.md).
- **With every directory lost** and the earlier drives replaced, an earlier `init`'s backup was still accepted. The present drives' pieces now make it require `--trust-backup` (`ReplacedDriveTest`).
- **Tests.** `EarlierReplicaTest`, `EarlierBackupTest`, `ReusedDriveTest`, `LineageChangeTest`.
