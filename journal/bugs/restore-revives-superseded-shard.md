# A restore kept a superseded shard in place of a newer backup

- **Found by** a tester (a model).
- **Symptom.** All servers that knew of a shard's recovery lost their directories, and its former servers returned. `restore` left their quorum alone, and all 20 files of the backup gave `ENOENT`.
- **Cause.** Only the servers' stores were asked for generations, and the backup was consulted only for groups without a leader.
- **Fix.** Replicas below the generation of the backup, or of the manager's state, count as superseded, and so does their map. A leader of the backup's own generation whose log lacks the backup's position was rolled back. Each side then has changes that the other lacks, so the command refuses, and replaces it only with `--trust-backup`.
- **Cost.** None measured.
- **Test.** `SupersededQuorumTest` and `RolledBackQuorumTest.IsReplacedByANewerBackupOnlyWithTheOption`.
