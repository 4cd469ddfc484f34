# New servers and clients joined a rehearsal that they listed

- **Found by** a tester (a model).
- **Symptom.** Real servers with emptied directories registered with a rehearsal, which deleted their newer pieces: 7 to 11 of 20 files gave `EIO` for good. New clients wrote 4 to 6 of 20 files to the rehearsal.
- **Cause.** Only a process that already had a lineage ignored a rehearsal.
- **Fix.** A process without one follows a rehearsal only if all of its `servers` belong to it. A rehearsal's manager refuses pieces of another lineage at an address that took no part in its restore. See [copy-isolation.md](../copy-isolation.md).
- **Cost.** A rehearsal's clients must not list a machine that has never joined it. A machine with copied drives cannot join a rehearsal after its restore.
- **Test.** `test_a_new_client_uses_a_rehearsal_only_if_it_lists_no_other_server`, `test_a_server_with_an_empty_directory_ignores_a_rehearsal` and `test_a_rehearsal_refuses_the_drives_of_a_server_that_lists_only_it`.
