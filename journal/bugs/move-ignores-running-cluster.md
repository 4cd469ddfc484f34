# `restore --move` succeeded beside the running cluster

- **Found by** a tester (a model).
- **Symptom.** With every server id on a new machine, the command exited with 0, and both clusters confirmed writes.
- **Cause.** The survey dropped each answer whose id was taken, and a copy ignores such conflicts.
- **Fix.** The survey keeps those answers, and `--move` names any further server that answers with metadata.
- **Cost.** If only some ids are taken, the refusal can take 30 s.
- **Test.** `test_a_move_is_refused_while_the_original_runs_with_the_same_ids`.
