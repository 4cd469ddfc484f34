# One looping link hid its directory from fsspec

**Found by:** the library tester (a model).

**Symptom:** `glob` returned nothing, and a recursive `get` succeeded without copying a file.

**Cause:** `ls(detail=True)` raised the link's `ELOOP`, which `walk` took for the directory's.

**Fix:** Entries are described by `lstat`. Recursive transfers omit only the links that have no target.

**Cost:** None.

**Test:** `tests/cluster/test_fsspec_paths.py`: `test_recursive_transfers_include_every_file_beside_broken_links`.
