# A child's close of an inherited descriptor counted as the report of a lost write

- **Found by** a reviewer of the code (a model).
- **Symptom.** After a write was lost, its process started another program. `fsync` on a new descriptor then succeeded, although nobody had seen the error.
- **Cause.** Each failed `FLUSH` of a live thread counted as seen, also that of a close-on-exec.
- **Fix.** Only a close by the process that opened the descriptor counts. The mount cannot inspect the call itself, because `execve` locks `/proc/TID/syscall`.
- **Cost.** If a child has seen the error, a later `fsync` reports it once more. An `execve` by the opener itself still counts as a report.
- **Test.** `test_a_child_that_closes_an_inherited_descriptor_does_not_hide_a_lost_write`.
