# A partly purged trash entry was listed as `retained` (L66)

- **Found by** a tester (a model).
- **Symptom.** After a recovery, `trash restore` returned the remainder without a warning.
- **Cause.** The recovery set the state back to `RETAINED`. A restore of only the root's shard also loses the start of a purge whose deletions the other shards keep.
- **Fix.** The entry is marked in both cases, and listed as `partial`. The second case is found by a directory whose entries have changed since the deletion time. If the files' shards are restored too, they have no trace of the purge, so the recovery asks the drives for one stripe of each file in the trash. The mark is a slash at the end of the stored path: a new field would have needed a feature level, and earlier releases restore such a path correctly.
- **Cost.** A recovery of the root's shard with trash entries reads the names twice more and the stripes once, and holds a stripe for each file in the trash. An entry is also marked if its pieces are on servers that have yet to return.
- **Test.** `ARecoveryOutlastsAFailoverWhileItChecksTheTrash`, `AnEntryThatWasPurgedSinceTheBackupIsListedAsPartial`, `AnEntryWhosePurgeARecoveryRollsBackIsListedAsPartial` and `ARecoveryStopsThePurgeOfATreeThatItRollsBack`.
- **Open.** The second case compares the wall clocks of two leaders, so it misses a purge whose last step was within their offset of the deletion.
