# The loss of two racks during a drain ended a shard's quorum (open for five racks)

- **Found by** the operator tester (a model).
- **Symptom.** The drained server's rack and another were killed just after "added a replica". The shard's files gave `EIO` until a server returned.
- **Cause.** The successor is promoted before a working voter is removed. If both are in one rack, two racks have three of the six voters.
- **Fix.** The successor goes to a domain without a working voter if there is one, unless replicas have failed there more often. [`recover-quorum` now works](recovery-refused-after-promotion.md)
  in the remaining case. It loses nothing, because each committed entry is on four of the six voters, or on three of the earlier five, of which the two racks had two.
- **Cost.** None.
- **Open.** With five racks, no single change of membership is safe: removing first leaves four voters, of which two racks have two. Joint consensus would be. It was not built, because it
  needs a new kind of log entry, which replicas of 0.2.1 would misread in a rolling upgrade.
- **Tests.** `DrainedVoterTest`. `DrainedVoterKnownIssueTest` is an expected failure.
