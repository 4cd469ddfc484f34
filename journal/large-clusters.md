# Large clusters: what broke between 128 and 1,000 servers

No bottleneck here was a lack of steady throughput. Each was a reaction to slowness that made more work: a timeout, a
handover or a retry. Every figure is from one run and, unless its section says otherwise, from a 32-core machine that other
work kept busy, or from one-core virtual machines. The changes were not timed one by one; each section says what failed before it and what happened after.

## Handshake storms

1,000 servers could not form a cluster: `dcfs cluster up` failed with `Connection reset by peer`. Both threads of every server
asked eight new seeds for the manager every 100 ms. The listener advanced up to 1,024 handshakes in turn, one step each, so they
all reached the 3 s timeout together. 2,000 clients that started at once failed in the same way, with 7 connections each.

| Change | Result |
| --- | --- |
| Ask the first five seeds and one other. Search through the server that supplies the map, to which a connection exists. | The start still failed, now on those five seeds. |
| Also: start a handshake only behind the pending steps of earlier ones, skip a peer that has gone, slow down the search while there is no map, and let the data thread ask only its own server | 1,000 servers start in 49 s. 2,000 clients start in 2.0 s, with one connection each to the leader. |

A later feature looked for relays by walking the servers from id 0, which sent every caller to the manager's own replicas. In
a cluster of over 32 servers, a caller now tries one random relay in eight rounds.

## A client that took itself for the cluster

With 240 servers, one of eight mounts wrote nothing for three minutes, at 94% of a core. A short stall made many probes overdue,
so many servers looked silent. Each placement then examined 4,096 groups in vain, which prolonged the stall. The search is now
shorter in a larger cluster, and when over 16 servers are being probed, each gets another second. The same 18 GiB then took 18 s.

## The manager's collapse

While 1,000 servers were being filled, the leader declared servers down 893 times and began urgent rebuilds. On 240 machines it did
the same. It took four attempts to find the whole loop:

1. Lagging slot reports made a nearly empty cluster look uneven, and the rebalancer started up to 16 moves for each drive.
2. The moves and their connections made the leader slow, and it handed over after 800 ms.
3. Every server connected to the successor twice and sent all its slots. That made the successor slow, and it handed over too.
4. Heartbeats timed out after 1 s and were sent again with the same slots. Two unanswered ones count as a one-way partition.

| Attempt | Change | Result |
| --- | --- | --- |
| 1 | Many late servers get five times the timeout, and the control thread has a higher priority. | I took it for plain starvation. Servers went down after 10 s instead of 2 s. |
| 2 | A new leader of the manager hands over later. The rebalancer tolerates 1% of the capacity. | The same: three calm seconds restored the short limit, and the skew was above the tolerance. |
| 3 | Servers pause their slot reports while replies are late. | No false `down` on 240 machines with a `down_timeout` of 4 s, but still on 1,000 servers. The logs showed `rebalancing started` a few seconds before a change of leader. |
| 4 | No rebalancing while the data grows by over 5% in 30 s, and at most 1,024 moves. A handover needs 30 ms of slowness for each server. | 1,000 servers took 12.5 GiB with no false `down`. The leader still changed twice. |

A first version of the growth rule delayed the refill of a replaced drive by 30 s, which a simulation test caught.

## Separate machines

The runs on 30 to 120 machines used the code from before slow leaders handed over, and worked. On 240 machines:

| Attempt | Outcome |
| --- | --- |
| 1 and 2 | The collapse above. The leader's thread got a fifth of one slow core; the tunnel, the host and its own pieces had the rest. |
| 3 and 4 | The cluster stayed up, but three of 48 and three of 60 clients got `EIO` from `write`. Their mounts had no log, so the cause is not established. The client machines that I looked at were saturated, and one of them failed both times. |
| 5 | One machine vanished before `dcfs init`. The machine budget then ended, so 1,000 servers never ran on these machines. |

One run on 120 machines was lost to a fault that I had scheduled by the clock, and that came before the dataset was complete.

## The limit ratio on one machine

With throttled drives, 240 x 24 gave a ratio of 10, and the run was not valid: the readers fell 40 s behind. A drive had four
reads to serve on average and the busiest had 4.5 times that, so no schedule could come close. The memory of one machine does not
hold enough pieces for 5,760 drives. With the network as the limit, as in the target, the ratio is 1.61. For the first 3 s of
the 14 s nothing finishes; I did not profile them.

On an idle 32-core machine, the final code did worse: 2.12 and 1.95 (18.3 s and 16.8 s). The machine and the code both differ,
so I cannot attribute the difference. In the first 4 s, 3 and 10 of 3,100 pieces were done, and the last 2,000 took about 9 s. The machine
opened 1,800 and 2,300 TCP connections a second during the rebuild, against 100 before the loss, and used 14 and 16 cores, against 3 and 4.
`PeerConnector` opens these connections in advance once a worker is expected to make 60 calls, a quarter of the 240 servers. This table gives
57.6, so it stays off; the target's table is far above the threshold. A run with `--drive-size 512MiB` would test that explanation.

At 1,000 servers, the smallest throttle of 64 KiB/s gives a limit of a few seconds, and a piece of 16 KiB takes 250 ms. 100 servers
with such drives and one piece for each reached a ratio of 4.8, so this setting measures latency. It does not explain the run in which
1,000 servers made almost no progress for 50 s. A rebalancing had started before the loss, and the logs were not kept.

## The slow rebuild on 1,000 servers

Three more runs used an idle 32-core machine, with the commands in [architecture.md](../docs/design/architecture.md#scaling), debug logs, and a sample of
each server's CPU time every 2 s. The third is an experiment that was not merged: servers wait 800 ms instead of 100 ms between their
requests for the manager's map (`kMapIntervalPerServer` times eight in `ClusterClient::follow_map`).

| | 6 MiB for each server | 16 MiB | 16 MiB, experiment |
| --- | --- | --- | --- |
| Rebalancing | None | Started while the dataset was written, 111 s before the loss, and had not ended | Ended 39 s before the loss |
| CPU of the manager's leader before the loss | 45 to 48% | 83 to 87% | 44 to 45% |
| The same during the rebuild | 74 to 83%, and 49% in the tail | 58 to 83% | 44 to 50% |
| Busy cores during the rebuild | 4 to 12 | 8 to 12 | 4 to 6 |
| Pieces left, about every 4 s | 516, 424, 129, 13, 13, 0 | 1,173, 1,132, 1,064, 1,030, 1,030, 1,018; 942 after 34 s | 1,165, 1,162, 1,047, 781, 438, 191; still 191 at 33 s; 0 at 45 s |
| Limit ratio; busiest survivor | 13.2; 6.2 | Timeout of the whole run | 13.4; 6.3 |
| Wait for the host's CPUs, over the run | 3 s | 96 s | 20 s |

The second run reproduced the stall, and the other two completed with no wrong byte or failed operation. **The cause is narrowed, not proven.**

- **It is not the collapse described above.** No rebuild had a failed task, a warning, a change of the manager's leader or a false `down`.
  Most cores were idle, so the tasks were waiting.
- **It coincides with rebalancing.** In both stalled runs, this one and the earlier one, a rebalancing had started before the loss. Neither
  completed run had one in progress. The contended host is a confounder, and the experiment differs in both the map interval and the rebalancing.
- **The leader is loaded, but is not the only limit.** Every finished task or move is a new epoch, which the leader sends to 1,000 servers.
  Its profile is flat, with about half in the kernel, so the cost is the number of calls. An idle cluster makes about 3,000 a second for
  45% of a core, which puts the leader's capacity near 6,500. `kMapIntervalPerServer` allows 10,000. I expected this to be the stall. But
  the stalled leader was mostly near 60%, and the experiment removed the load without improving the ratio.
- **These runs cannot reach 1.5.** A lost server has 260 slots for 999 survivors. In the experiment the busiest survivor moved about 1 MiB,
  which alone takes 16 s at 64 KiB/s.

Reading the code gives two mechanisms that fit, neither of which I measured:

1. A rebuild stops new moves, but `RebuildPlanner::is_task_adequate` keeps the up to 1,024 running ones, about one for each drive. Only
   `IoScheduler` then puts the rebuild first, and it sizes what it passes to the device from the measured bandwidth. `--load-speedup` has
   just divided the bandwidth by 2,000, so moves may be queued in the throttle, which has no priorities. That part would be an artifact of the benchmark.
2. `StragglerDetector` compares workers by their completed tasks. With one task for each worker, every unfinished worker has completed
   nothing. Once half of the work is done and no task has ended for 1 s, the large remaining tasks are restarted elsewhere, up to three
   times, and lose their progress. This fits the plateaus at 13 and 191 pieces, but not a stall at the start.

The changes that I would make, in this order, timing each alone:

1. Cancel rebalancing moves when a rebuild starts. The rebalancer plans them again afterwards. To confirm the cause first, repeat the
   16 MiB run with and without a `--start-delay` that outlasts the rebalancing.
2. Restart a started task only if its destination's slot reports show no progress.
3. Bound the leader's map replies at about 1,250 a second, as in the experiment, or let servers fetch the map from each other in a tree.
   The bound delays the start of every task, and the tree does not.

## Open

- A probe that is unanswered for 250 ms closes the connection, so an overloaded leader gets new handshakes from everyone: 89 a second
  on 240 machines. TCP's acknowledgements could tell a slow peer from a lost one.
- Every written piece changes a slot, and every changed slot is reported. At 400 GB/s that is 500,000 reports a second, which
  the projection leaves out. Only the pause above limits them.
- A new leader collects all slot reports again. They could be kept on the followers.
- A server has one thread for pieces, and a directory has one shard. Both limit the projected checkpoint.
- A replica that a new shard fails to create within 3 s is replaced instead of being created again.
