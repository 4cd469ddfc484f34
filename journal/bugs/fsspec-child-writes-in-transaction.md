# A forked worker's files in its parent's transaction were never committed

- **Found by** the tester of the client's fixes (a model), by reading.
- **Symptom.** A worker that was forked inside `with fs.transaction` wrote through the inherited instance. Its `close` and the parent's commit succeeded,
  but only a temporary file existed.
- **Cause.** The child added the file to its own copy of the transaction's list.
- **Fix.** Opening the file raises `ChildProcessError`. Writing it outside the transaction instead would keep it after a rollback.
- **Test.** `test_a_forked_child_cannot_write_in_the_transaction_of_its_parent`.
