# A backup from before two moves was refused, or changed the cluster's lineage

- **Found by** the tester of the core fixes (a model), by reading, and reproduced by the recovery fixer (a model).
- **Symptom.** The drives had moved to other machines twice. While any replica survived, `restore` refused a backup from before the first move. With none, it gave the cluster another lineage than its drives and clients had.
- **Cause.** Each move founds a copy with a derived lineage. Four checks allowed one level of copy, and the others any number.
- **Fix.** All use `descends_from`. The new generations get the latest lineage that the servers or the drives show.
- **Cost.** None.
- **Test.** `MovedClusterTest`.
