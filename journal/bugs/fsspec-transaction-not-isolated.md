# An fsspec transaction took effect before its commit

**Found by:** the library tester (a model).

**Symptom:** `copy` in a transaction overwrote its target at once. Listings returned the partial temporary files.

**Cause:** `cp_file` called `_open`, which knows nothing of transactions. `ls` did not filter temporary names.

**Fix:** `cp_file` calls `open`, and `ls` omits the names `.dcfs-transaction-*.tmp`.

**Cost:** A temporary file that a crash leaves behind is visible only to `Client` and to mounts.

**Test:** `tests/cluster/test_fsspec_files.py`: `test_a_transaction_has_no_effect_before_its_commit`.
