# A restore revived `client.pem`, and `extend` a replaced key (U10)

- **Found by** a tester (a model).
- **Symptom.** After a restore of an earlier backup, the revoked `client.pem` worked. `credential extend NAME`, which the restore advised, enabled the key that had been revoked and replaced under that name.
- **Cause.** Only the manager's state had the revocations.
- **Fix.** The [data drives store them](../restore-marks.md). The recovered manager starts with these credentials revoked.
- **Cost.** `revoke` and `extend` wait for the drives, up to 2 s for a server that has just gone silent.
- **Test.** `test_restored_access.py` and `RestoreMarksTest`.
- **Open.** Without a drive that has marks, `client.pem` has the state of the backup, and the command says so; `recover-quorum` does too (`AQuorumRecoverySaysIfTheDrivesRecordNoRevocation`). Suspending it there would break each rehearsal on blank drives, and each restore of a cluster that ran an earlier release.
