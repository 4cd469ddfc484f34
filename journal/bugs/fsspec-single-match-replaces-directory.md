# A list of one file took the name of the target directory

**Found by:** the tester of the client fixes (a model).

**Symptom:** `put([path], "/archive/")` created the file `/archive`, and each later call replaced it. With a pattern it
failed with `EISDIR`.

**Cause:** The fix for trailing slashes covered only a string. In fsspec 2022.11 the target also depends on the number
of matches.

**Fix:** A list or a pattern always goes into the target directory. `get` creates that directory too.

**Cost:** With fsspec 2022.11, a list of files from several directories kept their relative paths. It is now flattened,
as in later versions and in `mv`.

**Test:** `tests/cluster/test_fsspec_transfers.py`: `test_each_source_reaches_its_own_target`.
