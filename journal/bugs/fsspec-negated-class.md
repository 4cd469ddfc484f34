# fsspec's `rm` removed the names that a negated class excludes

**Found by:** the tester of the client fixes (a model).

**Symptom:** `rm("/d/[!k]*")` removed exactly the names that start with `k`. Also, `rm` of a list failed on a child of a
directory that it had removed.

**Cause:** fsspec 2022.11 passes the class to a regular expression. The members of a list were removed in their order.

**Fix:** `glob` matches classes with `fnmatch`. `rm` removes children first.

**Cost:** None.

**Test:** `tests/cluster/test_fsspec_transfers.py`: `test_rm_takes_negated_classes_and_nested_paths`.
