# One lost drive halved the capacity of five servers

**Found by** the tester of histories (a model). With two drives in each of five servers and 55% used, one drive failed, and every write gave `ENOSPC`.
The loss of the whole server did not.

**Cause.** The budget kept the reserve for two more whole domains, and the smallest of the three survivors bounded it. With four domains it keeps a reserve for one.

**Fix.** In a cluster of up to five domains, the budget is the largest of those with and without the domains that have a failed drive which was neither replaced nor removed.

**Cost.** If such a cluster is full, two further lost servers cannot be rebuilt. That was so before as well, for lack of domains.

**A regression**, found by the tester of the fixes (a model). If two servers had each lost a drive, the loss of a third left 3 to 5 of 115 stripes without one piece.
The data fits, but only with each stripe on exactly one small survivor. The small ones were at 99% and the others at 87%, which is less than the tenth above the mean that
starts the rebalancer. It now needs no such deviation while a rebuild lacks space. 4 of 10 simulated seeds failed before, and none of 12 after; they take up to 25 s.

**Tests.** `SpaceTest.OneLostDriveLeavesAsMuchSpaceAsTheLossOfItsServer`, `SpaceReserveTest.AFullClusterOfFiveServersWithTwoLostDrivesRebuildsAServer`
and `test_a_full_cluster_of_five_servers_with_two_lost_drives_rebuilds_a_server`.
The latter waited for 30 s as an expected failure, and now waits for 120 s. The bug was a rebuild that never ends, and no promise limits the time of this one, which needs
moves first. Whole runs of the test took 27 to 43 s on a loaded machine. A reviewer (a model) found the limit weaker, and asked for this reason.
