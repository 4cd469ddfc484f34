# Log entries of release 0.1.0 had another effect after the upgrade

- **Found by** the operator tester (a model), before the release.
- **Symptom.** A replica that applied a truncation only after the upgrade had another `truncation_count` than its peers. After a change of leader, `copy_file_range` stopped at an old size.
- **Cause.** Five changes to the state machine were not keyed on the command's version: that counter, the order in which a purge erases ranges, `map_id` in discarded ranges, `unprotected_compaction_index`, and the order of a file's locks.
- **Fix.** Each has its former effect for commands of version 1.
- **Cost.** None.
- **Test.** `Version1ReplayTest` compares the store after each of 2,000 random commands with checksums from a build of release 0.1.0.
