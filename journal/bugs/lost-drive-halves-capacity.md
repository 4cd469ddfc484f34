# One lost drive halved the capacity of five servers

**Found by** the tester of histories (a model). With two drives in each of five servers and 55% used, one drive failed, and every write gave `ENOSPC`.
The loss of the whole server did not.

**Cause.** The budget kept the reserve for two more whole domains, and the smallest of the three survivors bounded it. With four domains it keeps a reserve for one.

**Fix.** In a cluster of up to five domains, the budget is the largest of those with and without the domains that have a failed drive which was neither replaced nor removed.

**Cost.** If such a cluster is full, two further lost servers cannot be rebuilt. That was so before as well, for lack of domains.

**Test.** `SpaceTest.OneLostDriveLeavesAsMuchSpaceAsTheLossOfItsServer`.
