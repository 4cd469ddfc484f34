# An append over 64 MiB was interleaved with others

**Found by:** the library tester (a model).

**Symptom:** Another client's records landed 64 MiB into one `O_APPEND` write.

**Cause:** libdcfs cut it into independent appends.

**Fix:** An append is one request, whatever its length.

**Cost:** It is copied whole, beyond `memory_limit`, and gives `ENOMEM` if that fails.

**Test:** `tests/cluster/test_python_files.py`: `test_a_long_append_is_contiguous`.
