# The first server of a new rack fills the cluster

- **Found by** a tester (a model).
- **Symptom.** Four racks of six servers with 8+3 and N = 3 got one server in a fifth rack. The capacity fell from 696 to 406 MiB, and writes gave `ENOSPC` with the drives 43% full.
- **Cause.** The width counted a rack's servers, not its capacity. One server widened the groups from 9 to 10, and the budget then needed a tenth of all pieces on that server after the loss of a rack.
- **Fix.** `SpaceBudget` computes the bound for the worst loss of a rack at every width, and new groups get the width that holds the most. Each bound grows with any capacity, so their maximum does.
  The manager and the shards' restriping both take the width from it. The drain of a rack no longer passes through that minimum either.
- **A regression**, found by the fault simulation. The loss of a server in a large rack could make a wider stripe the best, and so start a rewrite of all data.
  The width is now at most that of the cluster before its losses: `RackSpaceTest.TheLossOfAServerDoesNotWidenTheStripes`.
- **Cost.** A new cluster with unequal racks can get narrower stripes than before, with more capacity.
- **Still possible.** A cluster that `remove` has shrunk to two racks reserves none. A server in a third rack starts that reserve, and so lowers the budget.
- **Tests.** `RackSpaceTest.NoServerOfANewRackLowersTheCapacity`, and `RackSetTest`.
