# A write that ended between two parts dropped acknowledged bytes

- **Found by** the mount tester and the client-leads tester (models).
- **Symptom.** A `writev` that met an outage or a `SIGTERM` to its mount returned a short count, of which up to 4,095 bytes were never stored. Other
  files were longer than the count. In 0.1.0 a full cluster, a signal to the writer or a page fault on the same file did so too.
- **Cause.** The bytes of a cut block wait outside the write buffer for the next part, and were dropped if that failed or never came.
- **First fix.** They have their space from the first part. If the next part fails, they enter the buffer under the lease that they already have, with no call to
  the shard. A stopping mount writes them before it commits. If only the rest of a part fails, the reply counts its head.
- **Fix.** That still lost them if the block was recalled between the parts and the shard was then unreachable. The mount now [writes the whole block before its reply](../caller-inspection.md#writes-that-are-split-inside-a-block).
- **Tests.** `AnOutageBetweenTwoPartsLosesNoAcknowledgedByte`, `AStopBetweenTwoPartsLosesNoAcknowledgedByte`, `TheCutBlockHasSpaceIfTheClusterFillsBetweenTwoRequests`.
