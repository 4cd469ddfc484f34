# The loss of one of three racks stops writes

- **Found by** a developer (a model), by reading, and reproduced in the simulation.
- **Symptom.** Three racks of eight servers with N = 3 were 90% full. Once one was `out`, the capacity in `df` rose, and writes gave `ENOSPC`.
- **Cause.** Two racks can spare none, so their budget ignored racks, and assumed 8+3 on all but three servers. That exceeded the budget from before the loss, and replaced it. The stored 3+3 stripes did not fit in its raw bytes.
- **Fix.** No budget assumes stripes that are wider than its racks permit. A budget without the reserve for a rack never replaces one with it, because the loss of the smallest rack
  raised the capacity too, and its return would then have stopped writes.
- **Cost.** Removing the servers of a lost third rack one by one lowers the budget until the last is gone, so a filled cluster needs a new rack first, or `--force`.
- **Tests.** `RackSpaceTest.TheLossOfOneOfThreeLargeRacksLeavesTheCapacityUnchanged` and `TheLossOfTheSmallestOfThreeRacksLeavesTheCapacityUnchanged`.
