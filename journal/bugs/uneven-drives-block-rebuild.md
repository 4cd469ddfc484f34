# Uneven drives left a rebuild no destination

**Found by** the operator tester (a model).

**Symptom.** With `rebalance.mode=off`, a full cluster grew by four servers, was filled again, and lost two of the new ones. It stayed
`critical`, although the other two were 71% empty.

**Cause.** The budget assumes even drives. All the reserve was on two domains, which already had a slot of the affected groups.
Enabling the rebalancer was not enough: it counts a piece for each open group, so the empty groups on the new drives made them look full.

**Fix.** While pieces await a rebuild or a drain and a drive is full, the rebalancer runs whatever the setting, and weighs only bytes.
Other seeds of the test showed two more causes:

- Restriping ran first, and filled the new drives with 1+2 copies. Copies that would be narrower than usual now wait for the rebalancer.
- A destination needed room only for the mean slot of a group. The task for a larger slot failed for ever, so the rebuild never ended and
  the rebalancer never ran. It now needs room for an upper bound of the slot.

**Cost.** Slots can move with `rebalance.mode=off`. Redundancy returns only after those moves. Narrow copies pause for 3 s after any drive changes.

**Test.** `UnbalancedGrowthTest`. Its seed 3 fails without the bound of a slot. The wait of narrow copies has no test of its own: none of 8 seeds fails without it,
now that the rebalancer starts at any deviation.
