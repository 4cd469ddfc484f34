# A forked child ended the fsspec transaction of its parent

- **Found by** the client tester (a model), from reading.
- **Symptom.** A child that left the `with` block deleted the temporary files of its parent, or committed them early.
- **Cause.** The files did not know their process.
- **Fix.** In another process, `discard` does nothing and `commit` raises `ChildProcessError`.
- **Cost.** None.
- **Test.** `test_a_forked_child_cannot_end_the_transaction_of_its_parent`.
