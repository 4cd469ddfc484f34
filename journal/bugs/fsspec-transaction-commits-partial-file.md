# A transaction committed a partial text or compressed file

**Found by:** the tester of the client fixes (a model).

**Symptom:** An `OSError` left the file's `with` block and was caught inside the transaction, and the partial file
replaced the old one. An unclosed file of `fsspec.open` was committed without its pending text. In a sticky directory, a
refused rename came after earlier ones.

**Cause:** Only the binary file's `__exit__` recorded a failure, and wrappers call just `close`. The commit knew only
the wrappers that dcfs creates, and did not check the sticky bit.

**Fix:** `close` looks at the exception being handled. The commit flushes all wrappers of unclosed files, and checks the
sticky bit before the first rename.

**Cost:** Closing a file inside the handler of an unrelated `OSError`, raised after its opening, fails the transaction
too. A commit with unclosed files scans the heap once.

**Test:** `tests/cluster/test_fsspec_transfers.py`: `test_an_error_in_the_block_of_any_file_stops_its_transaction` and
the other tests of transactions.
