# `fsck` ignored lost pinned stripes

- **Found by** the operator tester (a model).
- **Symptom.** The status stayed `unavailable`, while `fsck` exited 0 and named nothing.
- **Cause.** The shards left pinned stripes out of their lists and counts.
- **Fix.** They are listed with a flag and counted. `fsck` verifies them, and both it and the status say that the next backup ends
  the state.
- **Cost.** None.
- **Tests.** `BackupPinTest.FsckReportsLostPinnedStripesUntilTheNextBackup`.

## The status stayed `unavailable` (O6)

- **Symptom.** Deleting the files that `fsck` names did not restore the health without a new backup.
- **Cause.** The manager counts lost stripes from the drives' reports, which do not say whether a stripe is pinned. Releasing the pins would destroy a backup whose drives may return.
- **Fix.** While there are pins, the manager lists the stripes of each group that has unavailable ones, and looks for their pieces. If every stripe of a file has enough, and the pinned ones without are as many as it has counted, the health omits them, and a fault names them. Only the status uses that result, so rebuilds, `remove` and reformats still protect the backup.
- **Cost.** A scan of the shards' stripes, for at most a tenth of the time, while such groups exist.
- **Limit.** A pinned stripe whose pieces are present but corrupt still lowers the health. So does a readable one that is too wide to be rebuilt.
- **Tests.** `LostPinnedStripeTest` and `test_deleting_the_unavailable_files_restores_health_although_pinned_stripes_are_lost`.
