# A failover after a recovery stopped the purge of deleted files

**Found by** the tester of the operator's fixes (a model).

**Symptom.** After a restore and a restart of the servers, deleted files kept their stripes for 5 minutes, although no client had crashed.

**Cause.** A new leader assumed that each inherited session may have opened every existing inode, also the placeholder session of a recovery.

**Fix.** A new leader lets the placeholder keep only the files that are unlinked when its term starts.

**Cost.** A file that was unlinked after the recovery, and not yet purged at the failover, is kept too.

**Test.** `OpenOrphanTest.AfterARecoveryAndAFailoverOnlyEarlierOrphansAreKept`.
