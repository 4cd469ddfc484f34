# The unlink of a killed process deletes a file that is synced later (open)

- **Found by** the tester of the core fixes (a model).
- **Symptom.** An `unlink` waits at the shard for the lease of a paused client. The caller's mount is cut off, and the caller is killed and reaped. Another mount then writes and syncs the file, and the `unlink` deletes it afterwards.
- **Cause** (from reading). `cancel_operations_of_killed_threads` replies `EINTR` at once. `~PendingMutation` only starts the withdrawal, which cannot reach the leader. A `rename` or a truncation may do the same.
- **Fix.** None was tried. The reply could wait until the withdrawal is confirmed or the request has expired, as in `withdraw_request`, which would add about 3 s to such an exit.
- **Test.** `test_the_unlink_of_a_reaped_process_deletes_no_file_that_is_synced_later`, an expected failure.
