# fsspec's instance cache selected the wrong cluster

**Found by:** the library tester (a model).

**Symptom:** After a change of `$DCFS_CONFIG`, or a `chdir` with a relative `config`, writes went to the first cluster.

**Cause:** fsspec looks up its cache with the arguments as given, and the path was resolved later, in `__init__`.

**Fix:** A metaclass makes the path absolute before the lookup. A pickled instance carries that path too.

**Cost:** None.

**Test:** `tests/cluster/test_fsspec_paths.py`: `test_instances_follow_the_environment_and_the_working_directory`.
