# Locks outlived their holders

**Found by** the mount and client testers (models).

**Symptom.** A lock stayed held for good if its file was closed during an outage of over 25 s, or if a killed process had been waiting for it.

**Cause.** The release was tried once. It could also overtake the owner's request that still waited at the shard.

**Fix.** A release runs in the background until it is answered. It waits for the owner's earlier requests, which outlive a cancelled call, and
the owner's later requests wait for it. Without that order it would end the owner's next lock.

**Cost.** A close waits up to 250 ms while another thread of its process waits for a lock on the file.

**Tests.** `AReleaseThatFailsInAnOutageIsCompletedAfterIt`, `ALateReleaseDoesNotEndTheNextLockOfItsOwner`, `ACancelledWaiterGetsNoLockAfterItsRelease`.
