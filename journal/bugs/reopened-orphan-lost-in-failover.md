# A forked child lost an unlinked file that it had reopened (U8)

- **Found by** reading, and then shown in the simulator.
- **Symptom.** The parent had crashed, and the leader had changed. The child opened the file, and paused over another failover. The file was purged 5 minutes after the parent's crash, and not after the child's pause.
- **Cause.** The record of a dormant session [lists the orphans that the live sessions have open](crashed-clients-inherit-orphans.md). A later open did not change that list, and a new leader trusted it.
- **Fix.** The open of an unlinked file waits for a renewal that lists it. That renewal now first erases each stored or proposed list that contradicts it, by resuming the dormant session, which is suspended again within a second.
- **Cost.** One log entry for such an open. A failover in that second restarts the dormant session's 5 minutes.
- **Test.** `OpenOrphanTest.AFileThatIsReopenedAfterItsUnlinkOutlastsItsCrashedHolderDuringAPauseAtAFailover`.
