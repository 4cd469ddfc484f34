# Lost servers use the reserve, and do not renew it (U25)

The first `ShrunkenClusterTest` lost two of twelve servers, filled the cluster until `ENOSPC`, and required the rebuild of two more losses. It fails, and stays replaced by the one that first removes the lost servers.

It can pass only if the first two losses lower the budget from what ten servers hold at 8+2 to what eight hold at 6+2, which is 75% of it. A cluster that is fuller than that would then refuse every write
as soon as two servers are `out`. That breaks the promise that reads and writes continue with two failure domains down, and it is [the bug that one lost rack stopped all writes](bugs/lost-rack-stops-writes.md).
Nor would it protect such a cluster, whose stored data already exceeds the eight servers. Reserving four servers from the start only moves the conflict to the third and fourth losses.

Lowering the budget only for a cluster that is below 75% at the time of the losses fails in the same way: one at 74% would refuse writes after 1% more, although `df` had shown 26% as available.
The first test is kept as the expected failure `SpaceBudgetKnownIssueTest.AClusterThatIsFilledWhileTwoServersAreOutRebuildsTwoMore`.

No data is at risk from the decision itself: every stripe has full parity when the third loss begins, and survives it and the fourth. `dcfs status` shows how many more losses can be rebuilt,
and an operator who prefers the reserve to the space gets it with `dcfs remove`.

The same holds for racks. After the rebuild of one, a second rack's loss in a nearly full cluster can make writes wait or give `ENOSPC`, also if the first has just returned and is not yet refilled.
So can a rack and one more server that are `out` together, although the data survives them. `fault_simulation --rack-faults` showed both, and permits them.
