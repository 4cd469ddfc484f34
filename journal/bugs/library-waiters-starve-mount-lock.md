# A mount never got a lock that libdcfs processes took in turn

- **Found by** a tester (a model), on real processes. [The lock queue](lock-waiters-saturate-shard.md) of 0.5.0 caused it.
- **Symptom.** A lock changed hands 103 times in 30 s, and a waiter on a mount got it 0 times.
- **Cause.** The queue held requests. A mount's request ends after 250 ms, so that a signal can interrupt the wait, and its next one joined at the tail. Those of libdcfs last 10 s.
- **Fix.** The leader keeps the position of an expired request for the owner's next one, for 0.5 s.
- **Cost.** A waiter that a signal interrupts at the head can delay the next one by 0.5 s. A client whose round trip exceeds that still loses its position.
- **Test.** `MetadataLeaseTest.AWaiterWithShortRequestsGetsItsTurnAtALock`: 0 turns against 13 before.
