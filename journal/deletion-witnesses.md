# Confirming deletions with a quorum that recoveries fence

## Problem

A recovery creates a second generation of a Raft group, and the first can return behind a partition. Servers refused an old generation only once they had heard of
the new one. From behind the partition, a 3+2 stripe with three pieces there had no spare piece, so the old shard rewrote it and deleted the source. One seed in 200
of the recovery simulation lost a stripe that way, and a direct test lost 15 of 60 files that no client had touched ([the bug](bugs/stripe-lost-after-second-recovery.md)).

## Options

| Option | Result |
| --- | --- |
| Forbid only that rewrite | Not built. Ordinary compaction, a client's `unlink` and a superseded manager's slot moves use the same paths. |
| A permission in each heartbeat reply, valid for two down timeouts, while the manager hears most servers | A prototype passed the direct test and 182 of 182 seeds. Rejected: a pause outlasts any lifetime, two large racks can have most servers, and a recovery had no rule that made the two sides intersect. |
| The same, counting every silent server that a group lists | Failed two `CombinedFaultTest` cases with nine consecutive losses. |
| A quorum of all but two failure domains | Not built. A recovery would need only three, but three simultaneous losses among 240 servers would stop all deletions. |
| Each server or shard polls the witnesses | Not built. It takes a connection between every pair of servers. |
| **The manager's leader polls a replicated, changing list of witnesses** | Chosen. [recovery.md](../docs/design/recovery.md#deletions) has the rules. |

## Why it is safe

A deletion needs a quorum's answers to polls that began after its decision. A recovery has fenced one of those witnesses. If that happened before the answer, the answer
refuses. Otherwise the decision precedes the fence, and so the state that the recovery reads. A decision that the source lacks is then among the changes that the recovery reports as lost.

The list changes as a Raft membership does, through both lists together. A later list than the recovery's exists only if a quorum of the recovery's list has stored a change,
and one of those servers would have shown it. A deposed leader of the manager is refused by the same intersection, so a poll needs no Raft round.

## Details that were first wrong

- **Exactly half.** A recovery needs only to leave the others no quorum, so 7 of 14 servers suffice. The first design then made those seven the new list. But the other seven can be
  recovered too, and both halves would delete. A recovered manager therefore inherits the list, unless the operator passes `--force`.
- **A wiped witness** gave the superseded half its eighth vote. Counting only witnesses with a store would suspend deletions for ever once most stores are lost. So an empty one is
  admitted after a quorum of the others, or all witnesses, have answered.
- **Shrinking to three of five** would let two further faults stop deletions that Raft survives, just after the first two servers had returned. The list keeps five domains.
- **Drained servers** stayed witnesses. A tester (a model) drained and stopped three of ten in five racks, which suspended deletions. A drain now ends only once the server has left the list.
- **A rolled-back witness** forgot its fence. Its drives ended the superseded manager once they had loaded, but a poll before that cost 23 of 60 files.
  The fence is now one of the commit marks on the drives, which needs no new field in the superblock, and a witness answers only after it has read them.
- **A fence cannot expire.** A killed recovery may have started a replica. The next command lifts the fence once it has asked every server that was to get one.

## Cost

- A deletion waits for two more calls and for the spacing of the polls, which is 1 ms for each server. It also needs a leader of the manager, without which nothing is written anyway.
- A recovery after the loss of most failure domains, such as three of five servers, needs `--force`.
- Each change of the list writes every server's store twice.

## Sweep

The goal was 2,000 new seeds of each case of `RandomRecoveryTest`. A loaded machine completed these, from seed 1001, on the commit that added the witnesses:

| Case | Seeds | Lost files | Other failures |
| --- | --- | --- | --- |
| Drains, partitions, wrong clocks and lost stores | 407 | 0 | 0 |
| Restores beside a second command | 408 | 0 | 1 |

In seed 1276 the second command gave up after 30 s with "another recovery is running", so the later checks did not run. That is [fixed](bugs/concurrent-recoveries.md#two-commands-waited-for-each-other). By reading, two commands that find the servers
in different orders can each keep a lock that the other waits for. The unfixed loss showed in 1 of 200 seeds, so this sweep is weak evidence, and `DeletionFenceTest` is the test.

With the explicit options and without draining witnesses, 74 and 76 seeds from 2001 lost no file. Seed 2015 of the first case stops 7 of 13 witnesses, so its recovery is
refused without `--force`, as specified. The test did not expect that, and failed there. It now checks that enough servers are stopped, and starts one without its replicas.
