# fsspec's `rm("")` emptied the file system

**Found by:** the tester of client leads (a model).

**Symptom:** `rm("", recursive=True)`, as from an unset variable, deleted everything and then raised `EBUSY`.

**Cause:** fsspec maps `""` to the root, and `rmdir` refuses the root, `.` and `..` only after the recursion has emptied
them.

**Fix:** `rm` checks all its paths for these first. `mv` refuses an empty path too.

**Cost:** None.

**Test:** `tests/cluster/test_fsspec_paths.py`:
`test_rm_refuses_the_empty_path_and_the_root_before_it_removes_anything`.
