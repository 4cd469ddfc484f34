# `recover-quorum` refused a shard that had lost its quorum just after a promotion

- **Found by** the operator tester (a model).
- **Symptom.** The status named no group without a quorum, and the command said for good that "the manager is in contact with a quorum".
- **Cause.** Only a leader's status updates the map's members, so the manager counted three of five voters where the shard had three of six.
- **Fix.** For a group without a working quorum, the status counts a lost learner as a voter. A recovery yields to the manager only if that may hear a member's server
  which did not answer the recovery. That also covers a removal that the map lacks.
- **Cost.** None.
- **Test.** `DrainedVoterTest.AQuorumThatIsLostBeforeTheMapShowsThePromotionIsReportedAndRecovered`. Its recovery also succeeds with only the second change.
