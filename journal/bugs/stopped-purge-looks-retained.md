# A partly purged trash entry was listed as `retained` (L66)

- **Found by** a tester (a model).
- **Symptom.** After a recovery, `trash restore` returned the remainder without a warning.
- **Cause.** The recovery set the state back to `RETAINED`. A restore of only the root's shard also loses the start of a purge whose deletions the other shards keep.
- **Fix.** The entry is marked in both cases, and listed as `partial`. The second case is found by a directory whose entries have changed since the deletion time. The mark is a slash at the end of the stored path: a new field would have needed a feature level, and earlier releases restore such a path correctly.
- **Test.** `AnEntryWhosePurgeARecoveryRollsBackIsListedAsPartial` and `ARecoveryStopsThePurgeOfATreeThatItRollsBack`.
- **Open.** The second case compares the wall clocks of two leaders, so it misses a purge whose last step was within their offset of the deletion.
