# A forked child could not reopen a read-only file

**Found by:** the library tester (a model).

**Symptom:** If the file had been renamed or replaced, or its `Client` closed, the child got an error while the parent
still read it.

**Cause:** The child reopened the file by its path, through the closed `Client`.

**Fix:** It opens the inode, and a file keeps its connection usable.

**Cost:** None.

**Test:** `tests/cluster/test_python_files.py`: `test_a_forked_child_reads_the_inode_that_the_parent_opened`.
