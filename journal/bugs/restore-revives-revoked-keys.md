# A restore revived `client.pem`, and `extend` a replaced key (U10)

- **Found by** a tester (a model).
- **Symptom.** After a restore of an earlier backup, the revoked `client.pem` worked. `credential extend NAME`, which the restore advised, enabled the key that had been revoked and replaced under that name.
- **Cause.** Only the manager's state had the revocations.
- **Fix.** The [data drives store them](../restore-marks.md). The recovered manager starts with these credentials revoked.
- **Cost.** `revoke` and `extend` wait for the drives, up to 2 s for a server that has just gone silent.
- **Test.** `test_restored_access.py` and `RestoreMarksTest`.
- **Second fix.** If no drive has served the cluster, nothing can show a revocation, so the recovery suspends `client.pem` and says so. Such a copy needs `credential extend shared-client`, which the tests of rehearsals on blank drives now run.
  Test: `test_a_restore_on_blank_drives_does_not_revive_the_revoked_shared_client`.
  A tester (a model) found that the drives stored this suspension as a revocation, which a real cluster adopted with one of them. They now omit it (`test_a_rehearsal_on_blank_drives_records_no_revocation`).
- **Open.** On the cluster's own drives, `client.pem` has the state of the source if they ran release 0.5.0 or earlier, and the command says so; `recover-quorum` does too (`AQuorumRecoverySaysIfTheDrivesRecordNoRevocation`). It also has if all that answer were down from the revocation on.
  They look like the drives of a cluster without a revocation, so only a suspension in nearly every recovery would cover them. That would stop all mounts, which a recovery promises to keep. Evicted clients cannot be suspended, because their ids are unknown.
- **Narrowed in release 0.6.0:** [a revocation needs a quorum of witnesses](../silence-in-recoveries.md), and a recovery that may miss it suspends `client.pem`.
