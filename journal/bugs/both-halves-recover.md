# Both halves of a partitioned cluster recovered without `--force` (L80)

- **Found by** a tester (a model).
- **Symptom.** Eight servers split evenly, and each half ran `recover-quorum`, against the runbook. After the partition the recovered shards disagreed, and an unlink destroyed 8 of 30 files that had a second name.
- **Cause.** A recovery only had to leave the others no quorum, which each half does.
- **Fix.** At a tie, the half without the lowest witness id needs `--force`, unless a server of the other half refuses connections. The first version took any error of a connection for that, so a link that was down defeated it.
- **Test.** `OnlyOneHalfOfAPartitionedClusterRecoversWithoutForce` and `AMissingRouteDoesNotShowThatAServerIsStopped`.
- **Open.** A partition that rejects connections, or halves that run in turn, look like stopped servers (`StoppedHalfKnownIssueTest`). The second half then has the same inputs as after the loss of the first, for which the runbook promises a recovery without `--force`.
  Noticing it when the halves meet would need each generation to name the earlier ones that it was repaired against, which is a new record. `fsck` repairs the names and link counts.
  The servers do see a generation that the map lacks, but so they do in every interrupted recovery, during which the other shards must go on deleting names. Only postponing their purges would not save the file: no command gives an unlinked inode a link again.
- **Fixed in release 0.6.0:** [a refused connection no longer counts](../silence-in-recoveries.md).
