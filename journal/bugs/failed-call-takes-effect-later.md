# A failed call took effect later

**Found by** the metadata tester and the design reviewer (models).

**Symptom.** `open(O_TRUNC)`, `unlink` or `rename` gave `EIO` on a client that was cut off. Another client then wrote and synced the
file. When the network returned, the file was truncated, deleted or replaced. The same happened without a fault to a truncation that
waited at the shard for a write lease.

**Cause.** The client sent a request with an unknown outcome again, to learn the outcome, and that could be its first execution. A
handler also outlives its RPC, and TCP delivers a request minutes late.

**Fix.** Each change has a deadline on the leader's clock, which `Leadership::propose` checks. A fixed deadline was not possible,
because a call waits for a slow holder without a timeout. So the deadline is about 3 s after the last answered renewal, and renewals
extend it (`client/pending_requests`). A call that gives up abandons its request, and waits until the leader knows that or the deadline
has passed. The repetition only asks for the outcome.

**Cost.** New fields in the request header and the renewal. After a failover, a change waits for one more renewal. A killed process does
not wait: if its mount is cut off and the network returns within about 3 s, its request can still be logged in that time.

**Tests.** `LateMutationTest`. `ACancelledMutationLeavesNoStaleCache` had expected that a cancelled removal takes effect. It now
cancels at every moment, and requires that both clients agree and that both outcomes occur.
