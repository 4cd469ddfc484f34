# Layout: the group table and the rebuild plan

## Problem

A rebuild ends when its busiest survivor does. When a server is lost, a survivor's reads are set by the number of groups
that the two share. The planner has only two freedoms per group: which one of nine survivors stays unread, and where
the piece goes. Together they are 2/9 of the traffic, so the table itself has to be nearly balanced, for every
possible lost server.

## The table

Each member of a new group is the cheapest of 24 sampled drives, where

    cost = 4 x the drive's memberships + the groups that its server shares with the members chosen so far

and both terms are scaled by capacity. The first term also orders the table: it is filled in rounds, so a client that
walks it loads all drives evenly.

`unit_placement_test` plans the loss of each of 12 servers with equally full groups and prints the worst result. The
figures are the busiest survivor over the mean. "Received" is the bytes that a server takes in as a worker, which is what
counts if the network is the limit. "Walk" is the most pieces above the mean of 10 that a drive gets from as many
consecutive groups as there are drives.

| servers x drives | memberships per drive | server | drive | received | walk |
| --- | --- | --- | --- | --- | --- |
| 12 x 1 | 64 | 1.028 | 1.028 | 1.222 | 0 |
| 24 x 1 | 64 | 1.055 | 1.055 | 1.095 | 0 |
| 24 x 1 | 1,000 | 1.002 | 1.002 | 1.012 | 1 |
| 24 x 4 | 1,000 | 1.001 | 1.004 | 1.007 | 2 |
| 128 x 1 | 1,000 | 1.016 | 1.016 | 1.143 | 2 |
| 1,000 x 1 | 1,000 | 1.110 | 1.110 | 1.998 | 2 |
| 240 x 24 | 1,000 | 1.003 | 1.036 | 1.026 | 2 |

I expected the weight of the first term to trade balance against ordering. It barely does:

| weight, sample size | 1,000 x 1, server | 240 x 24, drive | worst walk |
| --- | --- | --- | --- |
| 2, 24 | 1.110 | 1.036 | 3 |
| 4, 24 (chosen) | 1.110 | 1.036 | 2 |
| 8, 24 (first guess) | 1.221 | 1.036 | 2 |
| 16, 24 | 1.110 | 1.036 | 2 |
| 4, 48 | 1.110 | 1.036 | 2 |
| 8, 48 | 1.111 | 1.036 | 2 |

These are one seed each. At 1,000 x 1 a survivor handles 9 groups on average, so 1.11 and 1.22 are 10 and 11 groups:
the outlier is rounding, and another seed could give it to any weight. For the same reason some server there receives
two groups where the mean is one. If the network is the limit, that shape needs more memberships per drive.

## The plan

The planner first charges every affected group's reads to all nine survivors, so that the first choices already see the
whole loss. Then, from the largest group down, it picks the destination of least load, and takes the read off the busiest
source. A written byte counts nine times toward its server's load, because the worker receives its sources. Among
destinations within one group's size of the least load, the table's cost above decides.

With groups of uneven size, through the production controller (`unit_manager_test`, busiest drive over the mean):

| servers x drives | stripes per group | imbalance |
| --- | --- | --- |
| 24 x 1 | 1 to 3 | 1.001 |
| 24 x 1 | 1 to 4,000 | 1.000 |
| 128 x 1 | 1 to 4,000 | 1.003 |
| 24 x 8 | 1 to 4,000 | 1.000 |

Workers may deviate from the plan when a source is slow. In one run of `dcfs bench ride-through --bytes-per-server
512MiB --healthy-duration 5s` on real processes, the drives' own counters gave 1.05, with a limit ratio of 1.13. The
first task was committed 11 ms after the server went out.

## Stragglers

Planning everything at once keeps all queues full, but leaves a slow worker with its whole share. The limit ratio in
the simulated cluster (24 servers at 4 MiB/s, 31 MiB lost, one seed, resolution 0.03):

| policy | all healthy | one drive 300 ms slower per operation |
| --- | --- | --- |
| never move a task | 1.086 | 13.52 |
| move unstarted tasks off a worker with 1.5x the mean backlog | 1.119 | 1.71 |
| only if it has also done under 75% of the mean (chosen) | 1.086 | 1.55 |

Backlog alone also picks healthy workers near the end, when the mean is small.

## Full size

240 x 24 drives (576,000 groups) through the controller, with modelled servers in the same thread of a busy machine. The
times and the memory include the model and an in-memory copy of the store, and exclude Raft and the network.

| step | time | longest single update |
| --- | --- | --- |
| build the table | 9.1 s | 91 ms |
| take in 5.76 million slot reports | 30 s | |
| 10 s of idle heartbeats | 0.06 s | |
| a server goes down | 0.14 s | 16 ms |
| plan its 24,002 tasks (drive imbalance 1.025) | 1.7 s | 135 ms |
| swap them all | 1.1 s | 96 ms |

Memory peaked at 1.3 GiB. The reports are the weak point, because every new leader needs them. My first version asked
all servers at once, and planned only when no group was waiting to be assessed. At this size that would have delayed
heartbeats beyond the down timeout and held up planning. Now servers take turns, and changes of state are assessed
before changes of usage. Until the reports are in, the health is at best `degraded`.

## Bugs that the tests found

- Random faults on 7 servers grew the table from 89 groups to 65,785. Probation had lapsed for lack of other servers, so
  new narrow groups used the flapping server; the planner applied a different threshold and sealed each one to move it;
  that left too few writable groups, so more were created. Both now use one predicate.
- A write right after deleting half of a full cluster got `ENOSPC`: the count of pending deletions came from a poll made
  just before. The manager now polls afresh, and waits one heartbeat, before it declares the cluster full.
