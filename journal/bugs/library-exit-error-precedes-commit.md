# A thread's reaction to `ESHUTDOWN` ended the process before its commit

- **Found by** the client tester (a model).
- **Symptom.** A program returned from `main` with an open file while another thread treated read errors as fatal. The file stayed empty.
- **Cause.** `disconnect_all` failed the calls of other threads before it committed.
- **Fix.** Those calls return `-ESHUTDOWN` only once the commit has ended. The cost is that they wait as long as `exit` does in an outage. Such a thread can still change the exit code: blocking it for good would hang a later exit handler that joins it.
- **Test.** `test_exit_commits_before_another_thread_can_end_the_process_on_its_error`.
