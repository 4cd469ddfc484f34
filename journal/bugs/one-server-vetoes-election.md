# A server that could open no connections vetoed every election

- **Found by** the metadata tester (a model).
- **Symptom.** After a power cut, four healthy replicas elected no leader.
- **Cause.** While voters recover, any rejection is a veto. The replica with the best log rejected all others, and its own requests reached nobody. Candidates copied its entries only if they were at most 64 KiB and extended their own log.
- **Fix.** They copy any amount, 64 KiB at a time. If that is impossible, the replica abstains after 10 s in which no quorum has answered it.
- **Cost.** Such a replica counts as one of the two faults that an election tolerates.
- **Test.** `DisconnectedVoterTest`.
- **Later.** [The election rule](../election-rule.md) replaced the abstention: the candidates treat such a replica like a paused one.
