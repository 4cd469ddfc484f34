# The fill limit was wrong for unequal failure domains

**Found by** the storage tester and the operations tester (models).

**Symptom.** Adding a larger server took `df` to zero and failed writes. With small racks or a small server, two losses were
never rebuilt.

**Cause.** The limit subtracted the capacities of the two largest domains, although a domain holds at most one piece of a stripe.
The rebalancer made the same mistake. And nothing moved a stripe whose rebuild had a domain, but no space in it.

**Fix.** `SpaceBudget` is what the survivors of the worst loss hold at their best stripe width. Credit, `df`, drains, code
changes and the rebalancer use it. The manager lists the groups that no rebuild can restore, and the shards rewrite their
stripes. Choosing the group width by capacity was rejected: on twelve servers, one failed drive of 24 would change the width of
all new stripes.

**Cost.** The floor of 50% is gone, so a cluster that two domains dominate has less capacity. Restriping is slower than a
rebuild. One new call, `ListBlockedGroups`, from each shard every 2 s.

**Test.** `SpaceBudgetPropertyTest`, `UnequalClusterTest`, `LargerServersTest`, `TheLossOfTwoSmallRacksIsRebuilt` and
`TwoLossesAreRebuiltBesideASmallServer`.
