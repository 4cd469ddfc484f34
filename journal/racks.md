# Surviving a rack with few racks

## Problem

With servers as failure domains, the loss of a rack destroys nearly every large file. With racks as failure domains, a stripe has one piece per rack and the reserve is one rack per parity piece:
eight racks give 4+2 and 47% usable, and three servers in three racks still lose data. The target needs 54%.

## Options

| Option | Result |
| --- | --- |
| A hierarchy of failure domains | Not built. Domains appear in about 60 files, clients included, and every rule there would need a second level. |
| The existing key `rack`, which a setting reinterprets | Not built. A server's failure domain would depend on the manager's state, so the restore of an earlier backup would refuse every server, or find groups wider than the cluster. |
| A second key, `placement_rack`, that only placement reads | Chosen. Stripes do not change, and older clients keep working. Eight racks at 8+3 give 59.2%. |

## Decisions

| Subject | Choice and reason |
| --- | --- |
| Reserve | The larger of one rack and three servers. A rack and a server would give 56.4% at 24 servers. That loss is still rebuilt at 90% full. |
| No destination within the limit | A lost piece exceeds it, and moves later. Rewriting the stripes narrower would enlarge all data just after a loss, so only an operator's change does that. |
| Witnesses | Making racks the witnesses' domains fails with four racks of two servers, where two lost servers cost two racks. A subset of a large rack's servers keeps the quorum rule and its format. |
| Grace period | Five silent servers were already a mass failure, with 10 minutes. That misses small racks, cannot be set, and would delay the rebuild of an unrelated server. A silent rack now counts as N domains and has its own period. |
| Two replicas down in one rack | They wait while the group has a spare voter. Otherwise each restart of a switch would copy most shards. |
| Status | It counts the actual members per rack, because the setting promises nothing during adoption. Both fault injectors take their limits from it, so an optimistic status loses data there. |

## What failed

- The first budget bounded unequal racks and unequal servers together at the width of new groups, by binary search. While a cluster changed from `rack` to `placement_rack`, `df` fell from 174 to 116 MiB.
  Only the bound of the racks needs that width, and dividing each rack into N equal domains lets the existing function compute it.
- A new cluster built its first table without racks: servers register below the feature level of that field. The commit that raises the level now records the racks.
- A new leader marked a silent rack `out` at once, because it planned before its detector's first step.
- Clients took at most two servers for slow, and more for overload. With a slow rack and a slow server, calls took 7.8 s (seed 2165 of `--placement-racks`). A rack now takes only N ranks in their ranking.

## Measurements

All at 8+3 with two pieces in each of eight racks, on one shared and overloaded machine, once each.

| Run | Result |
| --- | --- |
| `bench ride-through`, 24 servers at 20 MiB/s, 97% full, a rack stopped, 10 s grace period | No failed call; redundant after 23.6 s; reader p99 1.09 times the healthy one; longest read 0.49 s; checkpoint 1.39 times; busiest survivor 1.07 |
| `bench faults`, 24 servers, 4 minutes | 51 faults of servers and racks, no violation |
| Setting the limit at 94% full | Obeyed after 2 s |
| The same with racks of 7, 6, 2, 2, 2, 2, 2 and 1 servers | 38% usable; filled to 100% of that within the limit |
| Projection for 240 servers and 20 PB | A server takes 25.5 minutes, with an imbalance of 1.09. A rack takes 10 hours, with 1.66. |
