# Open, unlinked files were purged

**Found by** the metadata, mount, recovery and client testers (models).

**Symptom.** A descriptor of an unlinked file gave `ESTALE`, and the synced data was gone: after a pause right after `open`, after a
pause during a failover, after the revocation of a write lease, and after a recovery of the shard.

**Cause.** The purge ignored silent sessions beyond their last list of open inodes. That list was outdated, lost with the leader,
shortened by a revocation, or dropped by the recovery.

**Fix.** A silent session keeps every inode that it may have opened: those whose read lease has ended, or whose attributes it got without
a lease, since its last list. A session from an earlier term may have opened every inode of that time, which replaces the stored
lists of sessions per orphan. A recovered shard purges nothing until its repair ends, and a placeholder session then keeps its orphans.
Letting every silent session block all purges was simpler, but each killed client would have stopped reclamation for 5 minutes.

**Cost.** The space of a file that a crashed client had open or cached returns after 5 minutes. For a file that it was writing, that
was 3 s. If a failover follows the crash, all older files of the shard wait until 5 minutes after it. A file that is created on another
shard than its directory costs one more request.

**Tests.** `OpenOrphanTest`. `ThePiecesOfACrashedWriterAreCollected` and two tests in `test_space.py` required the space of a killed writer's deleted file back at once, which a
shard cannot tell from a paused writer's. They now truncate the file, and `TheSpaceOfACrashedWritersFileReturnsFiveMinutesAfterTheCrash` deletes it.
