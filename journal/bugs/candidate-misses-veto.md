# A rolled-back candidate won without a committed entry whose holder it could not reach

- **Found by** the recovery fixer (a model), as seed 5484 of `RaftRandomFaults` on `d3c4ae0`, and then without that commit. It was not run on real processes.
- **Trigger.** Three replicas have an entry, and two lag. The leader crashes. A follower is rolled back by less than the counters detect, and cannot reach the third.
- **Symptom.** It won with the two lagging voters, without the entry, in 268 of 300 runs. With the link intact, in none.
- **Cause.** While a candidate waits for vetoes, its voters rejected every other pre-vote. That included the holder's, which would have won an ordinary election with them.
- **Tried.** Voters granted a pre-vote with a better log than their candidate's. The losses fell to 2 of 300. But `SlowGroupTest.AfterAPowerCutTheOthersCopyTheNewestEntryFromALossyReplica`
  then had no leader within 4 s in 3 of 300 seeds, so it was not kept.
- **Fix.** [A new election rule](../election-rule.md). No candidate keeps its voters from other pre-votes, and a vote counts only if the voters that its sender reaches vote too.
- **Test.** `ColdElectionTest`.
