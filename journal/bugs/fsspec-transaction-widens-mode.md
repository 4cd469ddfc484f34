# An fsspec transaction widened a file's mode

**Found by:** the tester of client leads (a model).

**Symptom:** A 0600 file became 0644, and a 0444 file was replaced instead of giving `EACCES`.

**Cause:** The temporary file was created with 0666, and the rename needs no permission on the target.

**Fix:** The target must be writable, at the open and at the commit. Its replacement is 0600 until it receives the
target's mode, owner and `user.` attributes. If the group cannot be kept, it loses its permissions.

**Cost:** Up to six more metadata calls for each replaced file, and two for each attribute.

**Test:** `tests/cluster/test_fsspec_files.py`: `test_a_transaction_keeps_the_permissions_of_its_target`.
