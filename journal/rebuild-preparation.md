# Preparing a rebuild during the grace period

## Problem

The first second of a rebuild set the readers' p99. On [1,000 servers](fair-large-runs.md#the-rebuild-on-1000-servers) it began with about 9,000 pairs
that had no connection, and in every process with the first touch of its buffers.

## Connections

| Option | Verdict |
| --- | --- |
| Connect all pairs when a server goes down | Not built: 1,000 servers would open a hundred times the pairs that they use. |
| Commit the tasks early, and suspend them | Not built: each short outage would add two changes of the map for every group. |
| Reuse provisional destinations unconditionally | Not built: a checkpoint can be written or deleted meanwhile, which would unbalance the plan. |
| **Provisional destinations in the leader's memory, kept if within one slot's load of the best** | In use, from 65 servers and for the 2,048 largest groups. |

In a simulation of 100 servers, all 64 tasks kept their provisional destination, and the rebuild ends although all new connections to data addresses are blocked
(`RebuildPreparationTest`). Without the preparation it rebuilds nothing. **The effect on the p99 of real processes was not measured.**

**What failed:** the first version connected to the sources only. A worker also calls its own server for the destination's inventory, and in the order of
the ids that is the last one that it connects to.

## Buffers

`ride-through` with 12 servers on 8 shared cores, as in [idle-cores.md](idle-cores.md). The rebuild takes about 7 s, so one stall decides its p99.

| Buffers | Reader p99, rebuild over healthy |
| --- | --- |
| First touched by the rebuild | 26.7, 1.59; in plain text 15.8, 3.53 |
| Resident from the grace period | 3.53, 2.58, 2.14, 2.18 |

The runs also differed in the limiter, the balancer and the window, so this is weak evidence: the large outliers are gone, but the best run is in the first row.
A failed drive has no grace period, and gains nothing. Nor does a second outage within 10 minutes, if its rebuild outlasts them.
