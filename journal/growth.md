# Growth, draining and losses beyond the code

## Rebalancing by bytes

The first rebalancer evened out memberships. That equals bytes only while all groups are equally full, which stops being
true at the first growth: the old groups are heavy and the added ones empty. A rebuild is balanced by the *bytes* that two
servers share, so the overlap has to be weighted too.

| Option | Outcome |
| --- | --- |
| Weights in the table that the planner uses | Not built. Every slot report would update 100 pair counts, and new groups would crowd onto the drives with few bytes. |
| Two phases, bytes and then memberships | Not built. Each phase undoes part of the other. |
| One weight per group, its bytes plus one piece, in a table that exists only during a check | Chosen. The extra piece evens out an empty cluster, and keeps a few small files from starting a move. |

A move must bring its two drives closer together, so moves cannot cycle. Of 32 sampled groups of the source, the one that
best evens out the pair overlap moves.

`unit_manager_test`, production controller with modelled servers, one seed, groups of 500 to 1,500 stripes per round of
writes. Imbalance is the busiest survivor's planned bytes over the mean, and the worst of six lost servers.

| Scenario | Fill over the mean | Imbalance, Reed-Solomon | Imbalance, Clay |
| --- | --- | --- | --- |
| 12 to 96 servers at once; 1.001 times the minimum moved | 0.983 to 1.011 | 1.12 | 1.26 |
| 12, 13, 24, 48, 96, with writes between | 0.980 to 1.012 | 1.01 | 1.09 |
| 50 losses and replacements among 48 | 0.980 to 1.001 | 1.004 | 1.03 |
| 12 servers, plus 6 of a quarter and 6 of twice the size | 0.975 to 1.013 | | |
| The same after five more rounds of writes | 0.992 to 1.024 | | |

Clay reads from all nine survivors, so the planner loses its choice of a spare source, and the table's own unevenness
shows. Growing eightfold at once is the hard case: all data is in 1,200 groups, 12 for each pair of servers. 1.26 is close
to the goal of 1.3, and a larger factor would probably miss it until new writes arrive. Only splitting groups would help.

On real processes: `dcfs bench growth --servers 12 --added-servers 6 --drive-bandwidth 12MiB --bytes-per-server 192MiB`,
with readers at 20%. The load average was 170 to 590 on 32 cores, so the p99 values, of about 400 reads each, are mostly
the machine's noise.

| Run | Copied over the minimum | Time | p50 before, during | p99 before, during |
| --- | --- | --- | --- | --- |
| 1 | 0.98 | 15.7 s | 21.7, 23.8 ms | 90.8, 97.8 ms |
| 2 | 0.99 | 16.0 s | 21.7, 23.9 ms | 70.0, 78.6 ms |
| 3 | 0.98 | 15.8 s | 22.2, 23.9 ms | 90.1, 73.5 ms |

## The table under recurring faults

With 12 servers and 10 members, each pair of servers that is down leaves almost no group writable, and the manager adds 16.
Only empty ones were closed again. Now any surplus is closed, and closed groups are reopened before new ones are made.
Twelve different pairs, with a write to every group each time, take 76 groups to 256, and the same pairs again to 268. At
most 95 stay open. The others go when their stripes are deleted. The bound is still 16 groups per distinct pair.

## Three lost members

A stripe of three pieces can lie entirely on three lost drives. No inventory lists it, and a new leader has no report of
it. So such a group ran no task, and the status forgot the stripe at a failover.

| Option | Outcome |
| --- | --- |
| The shards' stripe total minus the drives' | Uncommitted pieces hide a loss, and late reports invent one. |
| The worker lists the group's stripes from the shards | Exact, but needs an index that every commit pays for, and says nothing during the grace period. |
| The leader has the shards scan for stripes within the lost slots | Chosen. It costs nothing until a group has lost three members. |

The scan only counts. It never lets pieces be deleted from a drive that is merely unreachable, because a client with an
old map could still commit a stripe on those three. They stay former members until one returns, or all have failed or
were removed.

## Wrong guesses

- I took `bytes_rebuilt` to be right once copies were excluded. Adding servers under writes still gave 896 KiB: the seal
  aborts writes halfway, and the task completed those stripes by decoding. The worker now asks the shard before it counts
  a piece that a reachable drive lacked.
- After `layout.parity_pieces` was raised to 3, a new file was lost with three servers. The old groups stayed writable
  until the manager's next sweep, up to 5 s later. Clients now skip groups with too little parity themselves.
- I wrote "lower `layout.data_pieces` to shrink the cluster" before checking it. Compaction rewrote only stripes that were
  wider than the cluster, so the drain stayed refused for good. It now follows the code in both directions.
