# A restore within a rehearsal called the real cluster

- **Found by** a tester (a model).
- **Symptom.** A rehearsal that had lost its manager could not be restored from the original's backup while the original ran: "its leader keeps changing".
- **Cause.** The command called the addresses in the backup's map unless `--rehearsal` was passed, which servers with metadata forbid.
- **Fix.** It calls no address of an ancestor's map if the surveyed servers are a rehearsal.
- **Cost.** None.
- **Test.** `test_a_restore_within_a_rehearsal_does_not_call_the_original`.
