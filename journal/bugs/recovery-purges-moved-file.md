# A recovery moved a file back into a tree that was being purged

**Found by** a tester (a model).

**Symptom.** A file was moved out of a tree after the backup, and the tree was trashed and purged while its shard was lost. The restore put the file back, and the purge deleted it.

**Cause.** The entry was on a surviving shard, and stayed `purging` while its tree was rolled back.

**Fix.** Before a recovery ends any shard's repair, it makes every `purging` entry `retained`. A step of a purge checks its entry after all its shards have prepared, so a request in flight deletes nothing either.

**Cost.** One more call for each page of a purge outside the root's shard. A purge that a recovery has stopped must be requested again, or waits for the retention.

**Test.** `TrashRecoveryTest.ARecoveryStopsThePurgeOfATreeThatItRollsBack`.
