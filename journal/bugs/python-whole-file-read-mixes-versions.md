# Reading a whole file returned a block that was never written

**Found by:** the library tester (a model), and the tester of client leads (a model).

**Symptom:** While another client rewrote a small file with longer contents, `cat_file` returned the new bytes cut at
the old length, and `read()` joined two versions.

**Cause:** Both took the size first, and ended a read there, inside a block.

**Fix:** `readall` reads to a block boundary beyond the size, and stops at the first short read. `cat_file` uses it
whenever its range depends on the size.

**Cost:** None.

**Test:** `tests/cluster/test_fsspec_files.py`: `test_whole_file_reads_return_only_versions_that_were_written`.
