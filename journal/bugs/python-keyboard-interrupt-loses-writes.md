# Ctrl-C lost the flushed writes of a Python job with a daemon thread

- **Found by** the client tester (a model).
- **Symptom.** The last second of writes to an open file was lost without a message.
- **Cause.** The thread kept the file from being finalized. After an uncaught `KeyboardInterrupt`, CPython kills itself with `SIGINT`, so no handler of `exit` runs.
- **Fix.** In that case the commit is registered with `Py_AtExit`. It is not registered otherwise, because a program that embeds Python may use libdcfs after `Py_Finalize`.
- **Test.** `test_a_keyboard_interrupt_commits_a_file_that_a_daemon_thread_refers_to`.
