# mv and copy lost a file if two targets were one entry

- **Found by** the first client tester (a model), as a lead.
- **Symptom.** `mv(["a", "b"], ["c", "./c"])` passed the check for collisions, and `b` replaced `a`. A source that was listed twice reached only its last target.
- **Cause.** The check compared strings.
- **Fix.** It compares the inode of the directory and the name, so `.`, `..` and symbolic links count. `mv` refuses a repeated source.
- **Tests.** `test_two_paths_of_one_target_are_refused`, `test_mv_refuses_a_source_with_two_targets`.
