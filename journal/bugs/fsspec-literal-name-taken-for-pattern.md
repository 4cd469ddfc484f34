# fsspec took a literal name for a pattern

**Found by:** the tester of client leads (a model).

**Symptom:** `rm("/f[1]")` of a dangling link deleted `/f1`. Deleting the absent mapper key `layer[0]` deleted `layer0`.

**Cause:** Existence was tested with `stat`, and only for the whole path. fsspec's mapper passes keys to `rm` and `cat`,
which expand patterns.

**Fix:** One function expands the patterns of `rm`, `mv`, `cat`, `copy` and `get`. It uses `lstat`, and takes each
existing directory literally too. The mapper uses only `rm_file` and `cat_file`. `fsspec.get_mapper` and pickle
construct `FSMap` directly, and fsspec has no hook for that, so the module sets `FSMap.__new__`, which changes the class
only for a dcfs file system.

**Cost:** One `lstat` for each directory with a wildcard character in a pattern.

**Tried:** Overriding only the file system's `get_mapper` left the more common `fsspec.get_mapper` unsafe.

**Test:** `tests/cluster/test_fsspec_paths.py`: `test_rm_takes_existing_names_literally`,
`test_mapper_keys_are_not_patterns`.
