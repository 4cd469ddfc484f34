# A transaction committed in part after its directory was removed

- **Found by** a tester (a model), on real processes.
- **Symptom.** `latest` was replaced, and then the commit failed for the checkpoint that it named.
- **Cause.** The preparation took `ENOENT` for a new target, and never looked for the temporary file.
- **Fix.** It does.
- **Tests.** `test_a_transaction_whose_directory_was_removed_commits_nothing`.
