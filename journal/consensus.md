# Consensus

## Problem

Metadata must survive two faults, and one of them may be a replica that returns with an old disk and does not know it.
Plain Raft then loses committed entries: the rolled-back replica and the two that never had an entry form a quorum.
No fit C++ Raft library is packaged, so we wrote our own. `docs/design/raft.md` has the resulting rules. This entry says how
we reached them.

## The restart rule

The first rule was "a restarted replica counts for nothing until it has caught up with a leader that a quorum has just
confirmed". Working through counterexamples on paper showed four gaps.

1. **A forgotten vote can still be in use.** R votes for C in term 6, is rolled back, and recovers under L, whom A and B
   confirm in term 5. Then A votes for C. C leads with {C, R, A} while L commits with {L, R, B}. One fix is to attach
   a vector of incarnations to every vote, but incarnations need an order, and an old disk cannot supply one. We let
   votes expire after 700 ms instead, and delay recovery by 800 ms. This relies on monotonic clocks with bounded drift,
   as leases do, and costs a restarted follower about a second in which it does not count.
2. **The same gap for a restarted candidate**, which recovers by winning. The first implementation missed this. It was
   found by rereading the argument, not by a test.
3. **A rolled-back leader can win its old term again** from voters that recorded a vote for its id, and then write
   different entries with the same index and term. So a vote belongs to a boot id. It follows that a restarted voter
   never repeats a vote, and that the vote need not be stored at all.
4. **A repeated founding request** can recreate a voter on a wiped disk. Rather than detect that, founders start out
   recovering like everybody else, and the first election is the same as one after a power cut.

With an expiry, a disk that takes 900 ms per sync could never finish an election. So candidates repeat their requests
every 100 ms, which renews the votes, and sync their own term in parallel with the voters.

## One database per replica

Log, hard state and applied state share one RocksDB write-ahead log. A crash then leaves a prefix, applying needs no
sync, and a snapshot is installed by one batch that switches a key prefix. The price is that log entries pass through
the memtable. We did not build a separate log file to compare.

Five servers in one process, TLS over loopback, one virtual disk, 200-byte commands that each write two keys, closed
loop. The 32-core machine was shared with builds (load average about 30 to 40), so the figures are noisy. Three runs:

| Callers | Proposals/s | Median | Proposals/s with memtable insertion hints, alternating |
| --- | --- | --- | --- |
| 1 | 1,216; 820; 599 | 0.8 to 1.0 ms | 1,111; 457; 509 |
| 16 | 8,297; 5,760; 4,023 | 1.9 to 3.2 ms | 8,411; 2,789; 3,977 |
| 256 | 20,114; 12,800; 8,777 | 13 to 29 ms | 17,554; 9,874; 8,777 |

A profile put a third of the CPU in RocksDB, led by skip list searches, so we guessed that insertion hints per key
prefix would help. They gained nothing visible and were dropped. Each proposal still makes two RocksDB writes on the
leader; sharing them between proposals is untried. In memory (`/dev/shm`), one caller saw 0.34 ms and 256 callers
19,749/s, so at high load the limit is CPU and not the sync.

Confirming leadership took 0.12 to 0.14 ms for one caller, and 256 callers reached 1.1 to 1.3 million/s. Failover after
stopping the leader took 477 to 601 ms in seven runs.

## What the tests catch

We broke the implementation in six ways to see which tests notice. Named scenarios or core tests caught all six: no
recovering state, no veto, reads without a round, acknowledging before the sync, committing an entry of an earlier term
by count, and no remembered counters. Thirty seeds of independent random faults caught only the reads. Losing a write
needs lagging replicas, a rollback and a crash within one second, so the random test now injects that combination too.
With it, seed 6 catches the missing recovering state, and the real code passes seeds 1 to 3,080.

The only failure of the random test in its first 3,400 seeds was its own: it began an episode before the leader had
noticed the last rollback of the previous one. Three replicas were then rolled back, and the group rightly elected
nobody. The test now lets the leader notice first.

## Review of that change to the random test

A second person replayed seed 543 without the wait, with a trace of rollbacks and recoveries. Server 1 is rolled back at
1010.319 s. At 1010.603 s the test declares the group repaired, because the leader still lists that replica as current. It
cannot be: recovery takes at least 800 ms, and the trace shows that it never recovers. The next episode rolls back server 4
at 1011.849 s, and corrupts and rolls back server 3 from 1013.872 s. That is three replicas with lost state at once, where
the fault model and the test's own comment allow two. Only liveness failed. **The old test exceeded the fault model.**

**Within the model, the new test is as strict.** The safety checks are unchanged. The 10 s limit on progress is checked
before the wait. Two overlapping rollbacks, with restarts of all others, still occur inside an episode. The wait did
lengthen the limit on repair from 30 s to 31 s, so the review took that second off again.

## A delayed CreateReplica

A request to create a learner deleted any other replica of the group on its server. Delayed past the removal of that
learner and the addition of a successor, it deleted a voter. Replica ids are random, so they cannot order the two. The
request now carries the index of the membership that its learner was added to, and a replica that is listed in a later
one stays. `ADelayedCreationDoesNotDeleteANewerReplica` is the race.

## Two replicas that stall together

`test_a_leader_that_is_starved_of_cpu_time_hands_over` failed once in CI. Its two starved servers both had a replica of the manager, and
handed the leadership to each other until the backoff held it there for 51 s. They ran in the same 20 ms of every 270, as processes under one
CPU quota do, so neither saw the other lag. The simulation's starved processes had run out of step. In step, 9 of 20 seeds failed.

A handover carried the count of slow predecessors. It now carries their ids, and they rank behind every other successor. All 20 seeds pass.
