# One rule for elections after restarts

## Problem

[A rolled-back candidate won without a committed entry](bugs/candidate-misses-veto.md) with only two impaired servers. Elections with
recovering voters had grown to seven mechanisms, and timers decided which voters to ignore. Three local fixes had each broken a liveness test.
Directed tests showed that the bug was wider than its report:

| `ColdElectionTest`, 20 seeds: the leader crashes, one follower is rolled back, and the third holder | Seeds that failed before | After |
| --- | --- | --- |
| has no link to the rolled-back replica | 19 | 0 |
| has no such link, a power cut follows, and the log is compacted | 13 | 0 |
| is paused for 40 s | 20 | 0 |
| is isolated for 40 s | 20 | 0 |
| is 20 ms away, and the other clocks run 200 times too fast | 20 | 0 |

## What no rule can do

Three replicas, of which one has restarted, hear nothing from the other two. Either those two are dead, and the group must elect a leader,
because files have to recover when one of three lost servers returns. Or the restart was a rollback, and one of the two is merely late and has the
only copy of an entry. The messages are the same. So some amount of silence must define "impaired". Everything else can be independent of time.

## Options

| Option | Result |
| --- | --- |
| A voter that has not restarted never supports a recovering candidate, and copies its log instead | Rejected on paper. It does nothing after a power cut (second row above), and a log that is compacted cannot be copied, so the group would stay without a leader. |
| Always wait 20 s for silent voters | [Tried earlier](bugs/obsolete-membership-elects-leader.md): 11 of 23 tests of power cuts failed. |
| Never omit a silent voter unless a quorum has provably failed | Needs no timeout at all with two faults, but two dead machines and one restart would then need an operator. |
| The same, but 450 round trips of silence also count as a failure | Chosen. That outage now lasts 45 s instead of 2 s, and calls wait for it. With 600, they failed with `EIO`. Servers that refuse connections cost 0.8 s as before. |

Two additions were needed. Each vote lists the voters that its sender still reaches, so the judgement of one faulty candidate omits nobody. And the
candidate confirms its votes in a second round, in place of letting them expire after 700 ms. That costs one round trip per election.

## What became of the layers

| Layer | Now |
| --- | --- |
| Expiry of votes, and the delay of a restarted candidate | Deleted. The leader's delay of 800 ms remains for candidates of 0.2.2. |
| Voters that reject other pre-votes during a candidate's wait | Deleted. It caused the bug. The wait is now in the pre-vote, which disturbs nobody. |
| Abstention after 10 s, and deferral for 5 s | Deleted. |
| Deadlines for vetoes and for listening voters | One table in `VoterMonitor`. |
| Boot ids and the recovering state | Needed for safety. |
| Entries in vote responses | Needed only for liveness: a replica on a lossy or one-way link cannot win with its log. |
| Counters, the listener probe and the gap of 1,000 terms | Not needed with two faults. Each turns a tested loss with three faults into a wait, an error or a report, so they stay. |

## What failed

- The first version waited 800 ms for a lossy voter in each of the pre-vote, the vote and the confirmation. Its missed round trips now add up.
  We guessed that this was why `AfterAPowerCutTheOthersCopyTheNewestEntryFromALossyReplica` failed, but 11 of its 300 seeds still did.
- A trace showed the rest: a replica stopped sending requests once it had voted, so its list of required voters never shrank. Supporters now keep sending pre-votes.
- `TwoDownPlusOneRestartElectsALeader` exceeded its 2 s, because each supporter started its own 800 ms late. A supporter now drops a voter from its list at the first refused connection.

Not built: counting the round trips that a voter missed under the previous leader. It would shorten the 45 s beside a machine that has long been dead, but
only the leader observes them, and it may be the impaired one.

## The model

`tests/model/raft_election.pml` has no clock. Sorting the replicas after each step reduced one search from 3.1 to 0.46 million states. It found two
errors that the directed and random simulations had not shown.

1. With a membership change and a rollback, after 22.6 million states: supporters whose logs lacked the change did not know the new voter, and so never required it.
   A vote request now carries the candidate's membership, and its supporters observe those voters too.
2. With a power cut and two elections: a supporter exempted a voter whose log was not better. We guessed that two leaders shared a term and compared terms too, but the search
   still failed. The trail showed that the exempted voter later acknowledged an entry of the earlier leader, which then committed it with the outdated acknowledgement of a
   rolled-back replica. Exempting only voters that had not voted since their start left 1 of 20 seeds with partial partitions without a leader.
   An exempt voter must now be in the candidate's term, with its vote unused.

| Complete searches without a violation | States |
| --- | --- |
| `RESTARTS=2` | 0.46 million |
| `ELECTIONS=2` | 14.8 million |
| `COMMANDS=0 ELECTIONS=2 RESTARTS=2` | 3.4 million |
| `COMMANDS=0 MEMBERSHIP_CHANGES=1` | 41.0 million, in 14 minutes |
| `POWER_CUTS=1 RESTARTS=2` | 2.3 million |
| `COMMANDS=0 ELECTIONS=2 POWER_CUTS=1` | 10.2 million |

The first four ran before the second fix, which changes only runs with a power cut. Two searches were stopped before their end: a power cut with a
membership change, and `ELECTIONS=2 POWER_CUTS=1`.

## Sweeps

With the final rule, 144 new seeds of `fault_simulation` from 34001 on passed, and 0 failed. Before the second fix, with `--faults "power loss,limited processor"`,
4 of 41 seeds exceeded a latency limit, as did 4 of 42 with 0.2.2. Five real servers were rolled from 0.2.2 and back, with two power cuts after each upgrade.
No `mkdir` was lost, and none took over 1.1 s.
