# Asynchronous reads returned torn blocks

- **Found by** the core tester (a model). The second case is very probably the unexplained block of [the fourth audit](../audit.md#fourth-audit).
- **Symptom.** With several large unaligned reads in flight from one thread, 15% returned a block with two versions, and two reads of one range
  stalled a writer for 10 s. With one read in flight, about one pause of all servers for 3 s in three gave a torn block.
- **Cause.** The rest of a cut block was stored for each thread, and any other request of the thread discarded it. It was also discarded
  when the lease lapsed, although the next part had been waiting all along.
- **Fix.** `SplitIoTracker::Arrival` links each request to the one that arrived before it. A part hands its cut directly to a successor that is queued,
  which may use it because it was current at a time during that request. A stored cut whose hold has lapsed is read again. If its delivered bytes
  differ, the read fails: the old rest would be stale for a new call, and the new one torn for the same call.
- **Tests.** `AnotherCallOfTheThreadEndsNoCutThatAQueuedPartNeeds`, `AQueuedPartGetsTheRestOfItsBlockAlthoughTheLeaseHasLapsed`,
  `AReadWhoseCutBlockHasChangedAfterTheLossOfItsLeaseFails`.
