# After a recovery, commands selected the revoked credential of a name

- **Found by** a tester (a model).
- **Symptom.** `dcfs credential extend` failed for about half of the names that had been used again. `revoke` could miss the valid key.
- **Cause.** The record with the latest epoch was used, and a recovery gives all records the same one.
- **Fix.** The record that is not revoked is used.
- **Cost.** None.
- **Test.** `test_commands_select_the_valid_credential_of_a_name_after_a_restore`.
