# Large purges blocked all others

**Found by** a tester (a model).

**Symptom.** While 16 large entries of one volume were purged, the purge of one file in a full volume did not start, and its writes gave `EDQUOT`.

**Cause.** A purge kept one of the cluster's 16 slots until it ended.

**Fix.** A slot is held for one page. The volumes take turns, and so do the entries of each, with new ones first. Purges that have failed get at most half of the slots.

**Test.** `TrashTest.LargePurgesDelayNoSmallOneInTheirOwnVolumeOrAnother`.
