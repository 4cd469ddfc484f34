# fsspec took errors for missing paths

**Found by:** an earlier fault tester (a model), and the tester of client leads (a model).

**Symptom:** In an outage `glob`, `find` and `walk` returned nothing, and `isdir`, `isfile` and the mapper said False. A
`mv` that began in an outage replaced its target directory instead of moving into it. `mv` refused patterns and lists.

**Cause:** fsspec's base classes catch every `OSError`.

**Fix:** `walk`, `cat`, the predicates and the mapper are overridden, and only `ENOENT`, `ENOTDIR`, `ELOOP` and
`ENAMETOOLONG` mean absence. A recursive transfer raises for a directory that it may not list. `mv` takes patterns and
lists.

**Cost:** Unlike `LocalFileSystem`, the predicates raise `PermissionError` below a directory that the user may not
search.

**Test:** `tests/cluster/test_fsspec.py`: `test_an_outage_is_never_reported_as_a_missing_path`,
`test_mv_accepts_patterns_and_lists`. `tests/cluster/test_fsspec_paths.py`:
`test_a_permission_error_is_not_taken_for_absence`.
