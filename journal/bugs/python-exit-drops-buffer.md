# The interpreter's exit dropped a file's buffer

**Found by:** the library tester (a model).

**Symptom:** With `sys.excepthook` set, an unclosed file lost its last 256 KiB without a message.

**Cause:** `File.write` was Python code that used module globals, which are None late in finalization. The finalizers of
`io` ignore errors.

**Fix:** Writing and closing are native. A write or close that fails in a finalizer is printed to stderr.

**Cost:** None.

**Test:** `tests/cluster/test_library_exit.py`: `test_files_are_flushed_late_in_finalization`,
`test_a_failed_write_of_an_unclosed_file_is_reported`.
