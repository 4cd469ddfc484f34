# A rehearsal of an old backup supersedes a moved cluster

- **Found by** the operator tester (a model), whose reproducer was lost. The recovery fixer (a model) reproduced it on real processes from its name.
- **Trigger.** A restore moves the cluster to other addresses. A backup from before the move is rehearsed, on blank or copied drives, and one of those servers calls a live one.
- **Symptom.** The live cluster retired all ten replicas. Without the call, or with a backup from after the move, it retired none.
- **Cause.** A copy's lineage is a hash of the backup's, so the move and the rehearsal get the same one, and the rehearsal is its later generation.
- **Tried.** A copy whose servers know no lineage drew a random later one. Both cases of the test then passed. It was not kept: the command sees the same when the moved cluster itself has lost its
  directories, and [must then keep its lineage](backup-from-before-two-moves.md). By reading, servers that return late would otherwise not be superseded. A simulation of that was not completed.
- **Fix.** The operator says which it is, with `--rehearsal` or `--move`, and each copy gets a random lineage: [explicit-recovery.md](../explicit-recovery.md).
- **Tests.** `test_a_rehearsed_restore_does_not_supersede_a_moved_cluster`, `CopyTest`.
