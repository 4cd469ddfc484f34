# An expiry that `extend` reversed destroyed open files (E79)

- **Found by** a tester (a model).
- **Symptom.** A synced, unlinked file gave `ESTALE` after `credential extend`. A wait for a lock gave `EIO` after 7 s, and not `EACCES` within 2 s.
- **Cause.** A shard closed the sessions of an expired or suspended credential like those of a revoked one. The wait was a long poll that nothing ended.
- **Fix.** Such a session is silent like any other, so it loses its locks and leases when they are needed. Once it is absent, it still keeps the files of its last list, until 5 minutes after an extension, or a revocation.
  It keeps no other file for longer than a crashed client does, because a credential may stay expired for good. A wait for a lock returns the shard's refusal: the client has given up the session of that request.
- **Cost.** Deleted files that were open keep their space until the credential is extended or revoked. After a failover in the first 5 minutes, the shard cannot tell the cached files from the open ones, and keeps both.
- **Second fix.** A tester (a model) lost the file if the leader changed before it had logged the session's list, as in each recovery. Such a session now keeps the orphans in its credential's volumes that it has kept for its first 5 minutes.
  The placeholder of a recovery keeps its orphans while any credential is suspended. Tests: `AnExpiredCredentialKeepsItsUnlinkedFileIfTheLeaderChangesAtTheExpiry`, `ASuspendedCredentialKeepsItsUnlinkedFileAfterARestore`.
- **Third fix (L91).** After those 5 minutes, a deletion destroyed the open file. A session without a list now keeps every older file in its credential's volumes, until an extension or a revocation.
  That is at most what those volumes held at the change of leader. Test: `AnExpiredCredentialKeepsAFileThatIsDeletedLongAfterTheLeaderChanged`.
- **Open (L91).** A file that was opened after the session's last renewal is in no list (`AnExpiredCredentialKeepsAFileThatWasOpenedAfterItsLastRenewal`). Neither is one that a suspended credential's client had open at a recovery of its shard.
  An `open` of a cached file sends nothing, so the shard would have to keep all cached files in every expiry, and after a recovery all files. The client could send its list with the refused key, but it could not find a new leader: that key gets no map and no Raft status.
- **Tests.** `CredentialTest`: `AnExpiredCredentialKeepsOnlyItsOpenFilesUntilItIsExtended`, `TheRevocationOfAnExpiredCredentialFreesItsOpenFiles` and `AnExpiryEndsAWaitForALockAndReleasesTheHeldLocks`.
