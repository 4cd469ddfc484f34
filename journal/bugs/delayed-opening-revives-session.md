# A delayed OpenSession revived a closed session

**Found by** the core tester (a model).

**Symptom.** A mount opened its session through a relay, was paused, and lost its session. TCP then delivered the first copy of the
request. The mount never noticed the loss, and two clients held one exclusive lock.

**Cause.** The client chose the session id, and the shard created any id that it did not have.

**Fix.** The leader draws the id. The request has an `opening_id`, by which a retry finds its session while that is open. Without
it, each retry across a failover would leave an unused session, for which the new leader waits 3 s.

**Cost.** A protocol change. A delayed copy opens an unused session, which is closed after 5 minutes.

**Test.** `ADelayedOpeningDoesNotReopenAClosedSession`.
