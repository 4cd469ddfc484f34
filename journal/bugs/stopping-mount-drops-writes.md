# A mount that was stopping dropped its buffered writes

- **Found by** the mount tester and the client-leads tester (models).
- **Symptom.** A second `SIGTERM`, or a first one after `umount -f`, left 4 to 6 of 32 MiB. With the servers down, a mount of 0.1.0 lost its writes and exited with 0.
- **Cause.** The default signal actions were restored before the final commit, and its result was only logged.
- **Fix.** The handlers stay until the process exits, and the commit's result is the exit status.
- **Cost.** Only `SIGKILL` ends a mount during that commit.
- **Tests.** `test_further_signals_do_not_interrupt_the_final_commit`, which fails without the fix, and `test_a_mount_that_cannot_commit_exits_with_an_error`.
