# fsspec's `copy`, `get` and `put` swapped the contents of paired lists

**Found by:** the tester of the client fixes (a model).

**Symptom:** With sources that were not sorted, each target got another source's contents.

**Cause:** fsspec 2022.11 sorts the sources, but not the targets.

**Fix:** dcfs pairs sources and targets itself, in `_fsspec_transfers.py`, and refuses a file that would overwrite
another source or target. Only the copy of a single directory is left to fsspec.

**Cost:** A few cached `stat` calls for each source.

**Test:** `tests/cluster/test_fsspec_transfers.py`: `test_each_source_reaches_its_own_target`,
`test_copy_overwrites_none_of_its_sources`.
