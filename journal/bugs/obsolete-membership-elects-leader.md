# Three old stores elect a second leader

- **Found by** the history tester (a model), by reading, and reproduced in simulation by the recovery fixer (a model). It was not run on real processes.
- **Trigger.** Two servers are lost together and replaced. They return with their stores when a third is rolled back to between their loss and their replacement. That is three old disks, against a tolerated two.
- **Symptom.** 27 runs: three seeds, three numbers of further replaced founders, and three orders of starting. If the three started 5 s before the others after a power cut, clients saw the old metadata in all nine runs.
  Where the two memberships shared a server, the real replicas stopped as diverged and were reported, but some were deleted. Where they shared none, both groups ran, without a report.
  With the real cluster running, or starting at the same time, the files stayed readable, but in two runs the second group remained.
- **Cause.** The three are a quorum of their membership, and nobody who knows better answers within the election's wait.
- **The Raft stores alone cannot show it.** Their stores and messages are those of a cluster of five that has lost two servers, which must elect a leader.
- **Tried.** An election with recovering voters waited 20 s, not 800 ms, for silent ones. The test's file survived if the three started 5 s early, but not 30 s early, and 11 of 23 tests of power cuts failed.
- **Not built, only analysed,** for the rest:
  - A replica abstains if the current map does not list it. The second manager's map does not list the real replicas either, so they would stay at a lower term and be deleted.
  - The manager deletes unlisted replicas whatever their term. The second manager would do the same to the real ones.
  - An unlisted replica asks the map's leader for a veto, and stops as diverged if their logs contradict. That looks sound, but must not apply to another lineage or to an unpublished recovery.
- **Fix.** [Commit marks on the data drives](../commit-marks.md) show that the third store is old, so it does not vote.
- **Remains.** If all drives of the third server are rolled back with it, nothing shows the rollback.
- **Test.** `ObsoleteMembershipTest`.
