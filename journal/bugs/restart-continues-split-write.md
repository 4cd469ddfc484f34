# A restart tore a block or split an append

- **Found by** a tester (a model), on real processes.
- **Symptom.** A large write stalled between two requests, another client wrote, and the mount restarted. The call succeeded, with half a block of each writer, or with the other append inside it.
- **Cause.** Its first part was committed, so the file had no uncommitted writes, and the successor took the next request for a new call.
- **Fix.** `UnfinishedWriteLog` has a record for each append, and each write that ends inside a block, that may continue. After a restart, the next part of an append must start at the end
  of the file, and that of another write fails.
- **Rejected.** Failing all descriptors of the file: an uninspected append looks unfinished for some milliseconds after it has returned.
- **Tests.** `test_a_split_write_tears_no_block_across_a_restart`, `test_an_append_stays_contiguous_across_a_restart`.
