# An upgrade moved a mount to a rehearsal

- **Found by** a tester (a model).
- **Symptom.** One of the mount's `servers` belonged to a rehearsal. After `mount --upgrade`, a closed file was missing, and new files went to the rehearsal.
- **Cause.** The successor connected without a lineage, and both it and `OpenSession` accepted every descendant of the mount's lineage.
- **Fix.** The successor connects with the mount's lineage, and neither check accepts a rehearsal in place of an ancestor.
- **Cost.** None.
- **Test.** `test_an_upgraded_mount_does_not_change_to_a_rehearsal`.
