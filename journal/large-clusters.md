# Large clusters: what broke between 128 and 1,000 servers

No bottleneck here was a lack of steady throughput. Each was a reaction to slowness that made more work: a timeout, a
handover or a retry. Every figure is from one run, on a 32-core machine that other work kept busy, or on one-core virtual
machines. The changes were not timed one by one; each section says what failed before it and what happened after.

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

At 1,000 servers, the smallest throttle of 64 KiB/s gives a limit of a few seconds, and a piece of 16 KiB takes 250 ms. 100 servers
with such drives and one piece for each reached a ratio of 4.8, so this setting measures latency. It does not explain the run in which
1,000 servers made almost no progress for 50 s. A rebalancing had started before the loss, and the logs were not kept.

## Open

- A probe that is unanswered for 250 ms closes the connection, so an overloaded leader gets new handshakes from everyone: 89 a second
  on 240 machines. TCP's acknowledgements could tell a slow peer from a lost one.
- Every written piece changes a slot, and every changed slot is reported. At 400 GB/s that is 500,000 reports a second, which
  the projection leaves out. Only the pause above limits them.
- A new leader collects all slot reports again. They could be kept on the followers.
- A server has one thread for pieces, and a directory has one shard. Both limit the projected checkpoint.
- A replica that a new shard fails to create within 3 s is replaced instead of being created again.
