# Restriping wrote narrower stripes than the budget assumed

**Found by** the operator tester (a model).

**Symptom.** Seven servers, one of them small, were 96% full and lost two large ones. Restriping filled the survivors with 1+2 stripes,
and the cluster stayed `degraded` for good. The data fitted at 2+2.

**Cause.** The budget takes the best width on the survivors, up to that of the groups before the loss. Those groups all had the
small server, which was full, and new groups leave two domains spare. No group had a width between the two.

**Fix.** While pieces await a rebuild or a drain and a drive is full, `TableMaintainer` keeps groups over all writable domains, up to
the earlier width. Copies prefer the widest group. A smaller budget was rejected: an added server could then lower it.

**Cost.** At least 16 more groups in that case. They have fewer than two spare domains, like the older groups of a shrunken cluster.

**Test.** `SmallSurvivorTest`.
