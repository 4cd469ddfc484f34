# One lost drive halved the capacity of five servers

**Found by** the tester of histories (a model). With two drives in each of five servers and 55% used, one drive failed, and every write gave `ENOSPC`.
The loss of the whole server did not.

**Cause.** The budget kept the reserve for two more whole domains, and the smallest of the three survivors bounded it. With four domains it keeps a reserve for one.

**Fix.** In a cluster of up to five domains, the budget is the largest of those with and without the domains that have a failed drive which was neither replaced nor removed.

**Cost.** If such a cluster is full, two further lost servers cannot be rebuilt. That was so before as well, for lack of domains.

**Still open**, found by the tester of the fixes (a model). If two servers have each lost a drive, the budget is too large for the loss of a third: in 4 of 6 runs,
3 to 5 of 115 stripes still lacked one piece after 55 s. The fix stays, because the old bug refused all writes after one fault, and this takes three and loses nothing.
`test_a_full_cluster_of_five_servers_with_two_lost_drives_rebuilds_a_server` is its expected failure.

**Test.** `SpaceTest.OneLostDriveLeavesAsMuchSpaceAsTheLossOfItsServer`.
