# A fair main job on 120 to 1,000 servers

The runs in [large-cluster-runs.md](large-cluster-runs.md) lost a few MiB, so they measured fixed costs. `--extra-lost-bytes` fills only
the groups of the server that will be lost. Its clients close all other groups in their own copy of the map, so the production client
has no option for it. Unless a line says otherwise, a figure is from one run on 10 or 20 reserved cores of a shared machine, and the
changes were not timed one by one.

## 1,000 servers did not start

After 85 s on 20 cores, 210 servers had registered, and the machine had 146,000 connections. Every loop below ran only while there was
no manager, and the handshakes left its replicas a sixth of a core each.

| Loop | Fix |
| --- | --- |
| A thread without a current map tried a new random server every second, and so did the poll for generations. | Each cycles through a fixed sequence, whose length grows with the logarithm of the attempts. |
| A search cancelled its queries after 1 s and sent them again, so a replica that was behind fell further behind. One needed 33 s to notice that it no longer led. | A query outlives its search. |

They then started in 68 and 72 s on an idle 32-core machine. **What failed:** a first version also used the late answers. With a round
trip of 3 s, a client then alternated between a direct and a relayed route, and each change abandoned its call.

## The first seconds of a rebuild

On 120 servers, the first 8 to 10 s saturated ten cores and rebuilt almost nothing. The readers' p99 ratio was 1.9 to 6.9, and a
checkpoint took 2.7 to 4.7 times as long. Servers had connected in advance to only 42 peers, and the workers' probes opened connections
of another class. With all pairs connected, and with the new link pacer, the ratios were 1.00 and 1.37.

That run's limit ratio was still 1.57 with 500 MiB lost: the last tenth of the pieces took 14 of 40 s, on idle drives. The cause is
not known. A run with 2,000 MiB on an idle machine had no such tail.

## 240 servers of 24 drives

With 576,000 groups and 3,000 MiB lost, a rebuild on an idle machine stopped after a third. 31,276 tasks failed because their worker's
map was 10 s late, and each failure adds two changes to the map. The leader also built deltas for callers that had already timed out.
It now answers such a caller with an empty page, and a worker waits for 25 s. The trigger is not established: the machine was probably
out of memory. The named case has 147,000 groups and loses half as much, and needs about 70 GiB.

## Even load on the links

The cost of a destination was `2 x reads + 10 x writes`, so uneven sources made the inbound traffic more uneven still. These are planned
loads of the busiest server over the mean, from `LinkLoadTest` and `GrowthTest`.

| Planner | Inbound, 240 x 1 | 260 x 1, one task each | 120 x 24 | Drives with Clay, after growth |
| --- | --- | --- | --- | --- |
| The sum, among 24 random drives | 1.25 | 2.02 | 1.14 | 1.26 |
| The larger of the two loads, and the server with the fewest writes is always a candidate | 1.01 | 1.01 | 1.03 | 1.31 |
| **Also counting the spare source's reads with Clay** | 1.09 | 1.01 | 1.03 | 1.17 |

## The manager's leader

Over half of its profile was the fixed cost of calls, 4,000 of 4,800 a second from clients, and 18% was routine slot reports. The
statistics of all clients now share 250 calls a second, and the budget for routine slots is halved. With 244,000 groups, the leader's
process went from 0.72 to 0.49 cores while healthy, and from 0.94 for 19 s to 0.76 for 9 s in a rebuild. Space credit, one call a
second for each writing client, is the largest remaining cost.

## The rebuild on 1,000 servers

On an idle 32-core machine, the rebuild saturated all cores, the manager answered no client for 25 s, and a checkpoint failed with
`EIO`. Three causes were found by reading: each busy drive woke its thread 200 times a second to sample its delay, the leader began
with a handshake for each worker, and it had no core of its own (`--manager-cores`).

With those fixes, 300 such servers on ten cores had a limit ratio of 1.49 and a p99 ratio of 1.71. The drives were 95% busy in the middle
of the rebuild, and the servers used 7 to 8 cores, against 2 before it. 120 servers of 5 MiB/s used 8 to 9 of ten cores, for a limit ratio of
0.98 and a p99 ratio of 4.77.

At cfcb318 on an idle 32-core machine, 1,000 servers started in 52 s and rebuilt in 68 s, against a limit of 47 s, on 17 to 26 cores. The
p99 of single seconds, sampled every fourth, was 2.4 s just after the start of the rebuild, then 1.1 s, and then at most 0.9 s, against
0.67 s while healthy. At this size a server is connected in advance to only 57 peers, so handshakes are the likely cause. Planning
the tasks during the grace period would let the workers connect first. The figures for 240 x 24 in `docs/user/performance.md` precede the
server's data threads and the last changes to the background limiter.

## Separate machines

The method is in `docs/user/performance.md`. Each row is one run, with links of 42 Mbit/s unless it says otherwise.

| Code | Servers | Limit ratio | p99 ratio | Checkpoint ratio |
| --- | --- | --- | --- | --- |
| `080f66a` | 60 | 1.98 | 19 | 5.1 |
| `2542690` | 24, at 84 Mbit/s | 1.29 | 1.10 | 1.69 |
| | 60 | 1.53 | 1.41 | 1.93 |
| | 120 | 1.69 | 1.52 | 2.12 |
| Shortly before `29efd39`, with the later changes to the limiter, the planner and link credit | 60 | 1.17 | 1.20 | 1.27 |
| | 120 | 1.61 | 1.26 | 1.41 |
| | 240 | 2.56 | 1.22 | 1.62 |

Between two status samples in the middle of the last three rebuilds, 54, 83 and 91 MiB/s were rebuilt, against Reed-Solomon limits of 28, 57
and 116 MiB/s. The rest of the time is the start, the checkpoint and the last tasks. A larger loss would separate the rate from
those, and was not run. In the last runs on 60 and 120 servers the fault came about 3.5 minutes late, while the benchmark kept saving checkpoints.
