# fsspec's `rm` stopped at an entry that another caller had removed

- **Found by** reading (by a model), and then reproduced.
- **Symptom.** `rm` raised `FileNotFoundError` and left the rest of the tree. Callers take that error to mean that the path is gone.
- **Fix.** Entries that vanish are skipped. The error remains if the call has removed none of its matches.
- **Test.** `test_rm_continues_after_an_entry_that_another_caller_has_removed`.
