# A small addition to a shrunken cluster lowers its space (E1, E74)

- **Found by** testers (models).
- **Symptom.** A small seventh server halved the available space of a cluster that had shrunk to six. The first server of a third rack halved the capacity of one that had shrunk to two racks.
- **Cause.** Such clusters reserve no space for narrowing their stripes, or for the loss of a rack. The addition started that reserve without providing the space for it.
- **Fix.** The budget is at least that of the drives from before the last drain or removal. Taking the best subset of all drives was rejected: it would drop the rack reserve of clusters that never shrank.
- **Cost.** The reserve stays as incomplete as before the addition, until enough is added.
- **Tests.** `SpaceBudgetTest.ASmallSeventhServerLowersNoAvailableSpaceInAShrunkenCluster`, `RackSpaceTest.AServerInAThirdRackDoesNotLowerTheCapacity` and `test_a_small_seventh_server_lowers_no_available_space_in_a_shrunken_cluster`.
