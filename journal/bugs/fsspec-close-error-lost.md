# fsspec hid a failed close

**Found by:** the library tester (a model).

**Symptom:** On a full cluster, a file opened with `compression=` closed without an error and was empty. A transaction
committed a file whose close had failed over the good one.

**Cause:** Compressors do not close the file below them, so a finalizer did. A second `close` does nothing, so the
commit saw no error.

**Fix:** A wrapper closes the file after its compressor. The native file remembers a failed write or close. A
transaction closes and checks all its files before it renames any, and removes its temporary files whatever happens.

**Cost:** None.

**Test:** `tests/cluster/test_fsspec_files.py`: `test_close_of_a_compressed_file_raises_the_error_of_its_last_write`,
`test_a_failed_file_stops_its_transaction`.
