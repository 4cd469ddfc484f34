# The close of a locked file waited for two timeouts (E171, in part)

- **Found by** a tester (a model).
- **Symptom.** In an outage, `close` of a file with a buffered write and a lock took 50 s with an `io_timeout` of 30 s, in libdcfs and on a mount.
- **Cause.** It waited 25 s for the commit, and then 25 s for the unlock.
- **Fix.** After such a commit it only starts the unlock, which has no timeout of its own.
- **Remains.** The close of the last Python file of a closed `Client` also disconnects, which waits for the same writes again. Skipping that would lose them sooner: `test_the_close_of_the_last_file_of_a_client_fails_after_one_timeout` is an expected failure.
- **Test.** `test_the_close_of_a_locked_file_fails_after_one_timeout_and_unlocks_later`.
