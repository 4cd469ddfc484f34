# The loss of two racks during a drain ended a shard's quorum

- **Found by** the operator tester (a model).
- **Symptom.** The drained server's rack and another were killed just after "added a replica". The shard's files gave `EIO` until a server returned.
- **Cause.** The successor is promoted before a working voter is removed. If both are in one rack, two racks have three of the six voters.
- **Fix.** The successor goes to a domain without a working voter if there is one, unless replicas have failed there more often. [`recover-quorum` now works](recovery-refused-after-promotion.md)
  in the remaining case. It loses nothing, because each committed entry is on four of the six voters, or on three of the earlier five, of which the two racks had two.
- **Cost.** None.
- **Five racks.** No single change of membership is safe there: removing first leaves four voters, of which two racks have two. Swapping both in one entry
  lets two majorities be disjoint, as the mutation `SKIP_JOINT_MEMBERSHIP` of the model shows. Such a replacement now uses joint consensus. Replicas of 0.2.2 would
  read that entry as six ordinary voters, so it needs feature level 3.
- **Tests.** `DrainedVoterTest`, `JointMembershipTest` and `KeepSafetyAndLivenessWithJointConsensus`.
