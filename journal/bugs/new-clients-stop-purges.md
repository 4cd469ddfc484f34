# Clients that kept connecting stopped all purges

**Found by** the stress tester (a model).

**Symptom.** With a new client every 100 ms, no deleted file was purged, and a cluster that held one file gave `ENOSPC`.

**Cause.** The purge waits for the lowest orphan mark of all sessions, and a session's mark was 0 until its second renewal.

**Fix.** `OpenSession` lists the client's open inodes, and the session starts with the log index of its opening as its mark. The mark
alone would be wrong for a session that replaces a closed one.

**Cost.** New protocol fields.

**Test.** `ClientsThatKeepConnectingDoNotDelayAPurge`.
