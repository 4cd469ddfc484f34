# fsspec's `mv` ignored a trailing slash

**Found by:** the library tester (a model).

**Symptom:** `mv(file, "/archive/")` renamed the file to `/archive` if that did not exist, and each later call replaced
it. `put` did the same.

**Cause:** The slash was stripped before the kind of the target was decided.

**Fix:** For a source that is not a directory, `mv`, `put`, `copy` and `get` treat such a target as a directory, also in
paired lists of `mv`.

**Cost:** None.

**Test:** `tests/cluster/test_fsspec_paths.py`: `test_a_target_with_a_trailing_slash_is_a_directory`.
