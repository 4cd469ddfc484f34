# A superseded quorum deleted pieces of the recovered files (L47)

- **Found by** a tester (a model).
- **Symptom.** After a forced recovery, or the rollback of one fenced server with its drive, deletions on the superseded side destroyed 22 to 34 of 40 files.
- **Cause.** A simple majority of the witnesses confirmed deletions.
- **Fix.** A deletion, and a change of the list, also need all witnesses but a loss that the data survives. So P + 1 fenced failure domains stop the superseded side. A recovery starts a change to a list without the silent servers, so that they do not suspend its own side. With P or fewer fenced domains no fix exists: the other side sees only a tolerated loss, in which it has to keep freeing space.
- **Cost.** More than P failure domains that go silent within one grace period suspend deletions and replacing backups until all but P have returned or are removed with `--force`. Before, that took half of them. `TheStatusShowsASuspensionUntilDestroyedServersAreRemoved` therefore removes nine of its eleven servers instead of one, and one `ExcessLossTest` removes one of its three.
  Stripes that are rewritten meanwhile stay on the drives, and [the status omits them](suspended-deletions-count-as-at-risk.md).
- **Test.** `SupersededMajorityTest` and `LostWitnessTest`. [What remains](../partitioned-servers.md) has an expected failure.
