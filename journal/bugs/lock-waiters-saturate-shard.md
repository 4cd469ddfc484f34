# The waiters for one lock cost quadratic time

**Found by:** a tester (a model).

**Symptom:** 1,000 threads that took one `flock` in turn needed 22 s instead of 3 s, and a whole core of the leader.

**Cause:** Each release woke all waiters. All of them logged a request, and all but one failed when that was applied.

**Fix:** Requests for equal locks on an inode form a queue, and only its head waits for a release. A request that the owner's own locks entitle overtakes it.

**Cost:** Such a request can be 200 ms late. A waiter on a mount still logs one entry every 250 ms, when its request is repeated.

**Tests:** `MetadataLeaseTest.EachLockWaiterCostsAConstantNumberOfLogEntries` (20,300 entries for 200 waiters before), `TheUpgradeOfASharedLockOvertakesAWaiterThatItBlocks`.
