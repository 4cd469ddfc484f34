# The status was `healthy` with unreadable files after a shard had lost its quorum

**Found by** the storage tester (a model). It was a regression of b92ed35, and in no release.

**Cause.** A task swaps out an unreachable member even if a shard does not say whether an incomplete stripe is garbage. The former member was meant to cause a
later task, which asks again. One that is an unlisted holder causes none, so the stripes were never counted. With a count of 0, the next holder to be
replaced while absent would also have [lost its pieces](last-piece-of-unavailable-stripe-deleted.md).

**Fix.** The group's state records that stripes are undecided. That counts as unavailable stripes do for tasks and holders, and makes the group `degraded`.

**Cost.** One optional field, which earlier versions ignore.

**Tests.** `StripesThatAShardWithoutAQuorumLeftUndecidedAreCountedOnceItReturns`, `AGroupWithUndecidedStripesIsDegradedAndKeepsItsAbsentFormerMember`.
