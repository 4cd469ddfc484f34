# Stripes without a spare waited for the grace period

- **Found by** a fault tester (a model).
- **Symptom.** After three losses and one return, or a power cut with two servers missing, nothing was rebuilt for 60 s. After a second
  loss, gentle repairs finished before urgent ones.
- **Cause.** A group with restarted members got no task while another member was `down`. A suspension did not stop running fetches.
- **Fix.** Such a group gets its task at once ([local-faults.md](../local-faults.md#waiting-for-members-that-are-down)), and a suspension
  preempts fetches.
- **Cost.** Preempted fetches are repeated.
- **With three or more down**, a group that lacks more members than parity covers still waited, for 10 minutes with four down, even after the unavailable files were deleted
  (the operator tester, a model). Swapping its members out would close it, and delay the return of its wide stripes after every staggered power cut. So the
  manager lists it as blocked, and the shards rewrite only its stripes that have exactly no spare piece.
- **Cost of that.** Such stripes are rewritten during a staggered start too. One that shared its 8 MiB segment with an unavailable stripe still waited, because the copy would have failed.
  The copy now leaves the unavailable extents out (`AnUnavailableStripeHoldsBackNoOtherOfItsSegment`).
- **Tests.** `UrgentRebuildTest`, `DeferredStripeTest`, `test_stripes_without_a_spare_are_rebuilt_at_once_while_three_servers_are_down`,
  `GroupTaskTest.SuspensionPreemptsRunningFetchesWhichLaterStartAgain`. `StartsOnceOneOfThreeLostServersReturns` required waiting stripes after 10 s. It now requires that the status counts them first, and that none is left by then.
