# `ENOSPC` after a full cluster was emptied (partly open)

**Found by** the fault simulation. With 6 servers and the fault "full cluster", 3 of 67 seeds on `f84a806` gave it (1013, 1024, 1050), and in a general sweep 2 of 507.

**Cause.** In each of them a client had crashed, and a shard's leader changed within 5 minutes. What a client may have open was known only to the old leader, so the new
one kept every deleted file from before its term for 5 minutes. The two real runs with this symptom were not examined.

**Fix.** The command that suspends a silent session, 3 to 4 s after its last renewal, stores the inodes that it may have open. A response to a suspended
session resumes it first, so the list is never incomplete.

**Cost.** Up to 16,384 inode ids in the record of a suspended session.

**Second fix (E59).** In two of three later seeds, the client had crashed 2 to 2.5 s before the failover. The first entry that records a late session, 0.75 to 1 s after its last renewal, now has that list too.
The replicas keep it in memory with the session's remaining time, so the stored state is unchanged, and earlier releases ignore it. It costs a late session one more log entry before its next response.

**Open.** If the leader changes before that entry, as when one machine has both, the client may have opened any file in its last moment. Only a log
entry for each lookup would tell. Purging on a full cluster instead would destroy the open files of a client that is merely paused. Neither was built.
Such a client at least no longer [inherits the orphans of earlier ones](crashed-clients-inherit-orphans.md), so the space that it keeps is bounded.

Nor does it keep [large files that were unlinked before the change](../orphan-holders.md).

**Tests.** `OpenOrphanTest.AfterFailoversAClientThatWasSilentBeforeKeepsOnlyItsOwnFiles` and `AFileThatASuspendedSessionLooksUpOutlastsAFailover`.
For the second fix, `AClientThatPausesShortlyBeforeAFailoverKeepsOnlyItsOwnFiles` and `AFileThatALateSessionLooksUpOutlastsAFailover`.
For the open part, `test_a_client_that_crashes_with_a_shards_leader_keeps_no_other_file`.

**Later seeds.** Three more seeds of the fault simulation gave this `ENOSPC`, two of them in sweeps of 450. In each, a client crashed at most 0.7 s before a shard's leader changed, and the files that filled the cluster were unlinked afterwards.
The new leader has the same log whether that client had opened one of them and was paused, or had opened none and crashed. So a fix must either commit an entry before each first lookup of a file, or let the paused client lose its open file.
The first needs stored state, and so a feature level, to survive a restart of the replicas.
Logging the lists of idle sessions needs no stored state, but does not cover a client that crashes while it is busy, and adds a commit to the first lookup after each pause.
