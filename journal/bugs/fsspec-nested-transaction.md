# A nested transaction dropped the files of the outer one

**Found by:** the tester of the client fixes (a model).

**Symptom:** Both succeeded, but the outer one's earlier files were never committed.

**Cause:** fsspec's `start` empties the list of files.

**Fix:** Starting a transaction inside another raises `RuntimeError`, and leaves the outer one intact. Counting the
depth would let an abandoned `start_transaction` silently defer all later commits.

**Cost:** An abandoned transaction must be ended with `transaction.complete(commit=False)`.

**Test:** `tests/cluster/test_fsspec_transfers.py`:
`test_a_nested_transaction_is_refused_and_leaves_the_outer_one_intact`.
