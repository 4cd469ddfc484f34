# A normal exit lost the data in text wrappers and compressors

**Found by:** the tester of the client fixes (a model).

**Symptom:** An unclosed file of `fsspec.open` or an unclosed compressed file was empty or truncated after a worker's
exit. So was a file written by an `atexit` handler beside a daemon thread.

**Cause:** The exit flushed only the objects that dcfs had returned, `flush` does not end a compressed stream, and
earlier `atexit` handlers ran after the flush.

**Fix:** The exit finds every file object that writes to an open dcfs file, flushes from the outside in, and closes
compressors. It does so after the last `atexit` handler.

**Cost:** One scan of the heap, if a writable file is still open. A `__del__` method that writes to a compressor during
finalization gets `ValueError`.

**Test:** `tests/cluster/test_library_exit.py`: `test_exit_completes_text_files_and_compressors_of_any_origin`.
