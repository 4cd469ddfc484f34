# Pacing the network without knowing its speed

The rules for the rate on this page were [later replaced](link-estimator.md).

## Problem

The network was scheduled only under dcfs's own throttle. With links limited from outside, TCP filled every queue with rebuild
data, and client reads, their requests and heartbeats waited in them. The readers' p99 rose 9 to 11 times on links shaped by
the kernel, and 132 times on separate machines at 84 Mbit/s, where a live server was declared down.

**Shaped** runs below are `dcfs bench ride-through` with each server in a network namespace behind `tbf` (burst 128 KiB) in both
directions. They ran once each, at real-time priority on a machine with a load average of 50 to 110, so they are indications and
not results. **Simulated** runs are `LinkPacingTest`: 12 servers at 20 MiB/s, RPC traffic only, one seed.

## Two controllers

- **Paced credit**, which is kept. The sender releases fragments at its link's estimated rate, after client reads. The receiver
  grants credit at its own. [network.md](../docs/design/network.md#pacing) describes it.
- **A delay-based window** per connection, as in LEDBAT, with a target of 2 ms and no pacing: commit 72d78a8. It uses the same
  frames and kernel timestamps. Its constants were not tuned.

| Simulated: p99 over healthy, link utilization | Neither | Window | Paced credit |
| --- | --- | --- | --- |
| Rebuild, readers at 20%, 50 ms queue | 336, 0.99 | 2.10, 0.94 | 1.35, 0.93 |
| Rebuild, readers at 50%, 200 ms queue | 236, 0.99 | 1.23, 0.94 | 0.97, 0.95 |
| Rebuild at 10 MiB/s, one-way delay of 1 to 6 ms | 126, 0.97 | 1.14, 0.67 | 1.01, 0.84 |
| The links halve in mid-rebuild | 174, 1.0 | 1.25, 0.95 | 1.13, 0.96 |
| Read-ahead on the reader's own link | 8.1, 1.0 | 1.19, 1.0 | 1.14, 0.80 |
| Writes over a 50 ms round trip: utilization | 0.97 | 0.04 | 0.91 |

| Shaped, 12 servers at 20 MiB/s, readers at 20% | p99 ratio | Checkpoint ratio | Limit ratio |
| --- | --- | --- | --- |
| Neither, 50 ms queue | 11.1 | 3.97 | 0.97 |
| Window, 5 ms and 200 ms | 2.27, 1.99 | 1.65, 1.71 | 0.82, 0.88 |
| Paced credit, 5 ms and 200 ms | 1.35, 1.02 | 1.18, 1.26 | 0.85, 0.85 |

The window needs much less code. But it learns of a client read only after sharing the queue with it, keeps its target as a
standing queue, and has no priorities: urgent repair did not get ahead of gentle repair.

## Larger runs, which miss the goals

| Paced credit, 24 servers | p99 ratio | Checkpoint ratio | Limit ratio |
| --- | --- | --- | --- |
| Shaped, 50 MiB/s, readers at 20% | 2.31 | 1.39 | 0.96 |
| The same with fragments of 1 ms, and a stricter test for a persistent queue. Not kept. | 2.13 | 1.13 | 0.99 |
| Shaped, 25 MiB/s, readers at 50%, before the fast recovery | 1.06 | 1.23 | 2.04 |
| Shaped, 24 MiB/s halved in mid-rebuild, against 12 healthy servers at 12 MiB/s | 2.7 | | |
| Separate machines at 84 Mbit/s with a 2 ms round trip: without pacing | 132 | 10.7 | 3.18 |
| The same, with the first and the present version | 4.49, 2.01 | 1.58, 1.51 | 1.61, 1.58 |
| Shaped, 50 MiB/s, 5 ms queue, readers at 20%, three runs (*) | 4.9 to 6.7 | 1.5 to 1.9 | 1.50 to 1.65 |
| Shaped, 50 MiB/s, 200 ms queue, readers at 50%, three runs (*) | 2.4 to 7.2 | 1.8 to 2.4 | 1.38 to 1.75 |

(*) These two ran at the same time, at normal priority, on an otherwise idle 32-core virtual machine. Together they used 16 cores
on average, so the processor was probably a second bottleneck. One run alone on an idle machine has not been measured.

## Cost on a fast link

`dcfs bench throughput` over loopback on an idle 32-core machine, three alternating runs each, in GB/s. Every mount is new.

| | write | read | read-one | write-one |
| --- | --- | --- | --- | --- |
| Without pacing | 4.37 to 4.66 | 6.06 to 6.36 | 1.48 to 1.56 | 0.99 to 1.03 |
| With pacing | 4.34 to 4.70 | 6.23 to 6.71 | 1.48 to 1.60 | 1.00 to 1.04 |

## What each rule is for

Every sample crosses two links, so the hard part is to decide whose queue it saw. Each row is one step, in order.

| Version | Observation | Change |
| --- | --- | --- |
| Four late samples in a row cut the rate | One busy sender cut its receivers. Shaped, 50%: limit ratio 3.35 | Require four connections, or 16 samples |
| 0.5 ms of idle time is saved up | Threads that woke late lost bandwidth: 2.03 at 20%, at normal priority | Save as much as wake-ups were late. Not measured alone. |
| Noise is the mean delay | The controller's own queue raised the threshold. Simulated p99 ratio 1.95, and 73 with jitter | The lowest recent mean: 1.49, and 7 |
| Every queue cuts the rate | Bursts cut it although the average was right. Simulated, 50%: utilization 0.67 | Cut only to the throughput during the queue: 0.91 |
| Each side tolerates its own transfer time | A fast client took a slow server's transfer time for a queue. Long round trip: 0.39 | The sender states its expected delay: 0.62 |
| Clients and servers have the same rules | A restore makes all servers late, and clients cut themselves. Shaped restore: 1.69 s | Clients start faster, and need similar delays: 0.51 s |
| Servers need similar delays too | **Wrong guess.** They overshot, and the shaped p99 ratio was 9.3 | Only clients do |
| A waiting class is guaranteed 25% | It overloaded the servers that readers keep busiest. Shaped, 50%: p99 ratio 5.0 | The drives' 5%, after a backlog of 4 MiB: 1.06 |

The kernel's arrival times keep a busy thread from looking like a queue. On loopback at a load average of 70, one of about 30
rates was cut once in a run of four workloads.

## Open

- The first bulk transfer on a link slower than 16 MiB/s builds a queue for about 0.2 s. The simulated jitter test starts after it.
- Demand reads are not paced, so 32 streams that start a restore at once still raise other readers' p99 3 to 17 times.
- A fragmented payload is copied once more by its receiver.
- The limit ratio misses 0.8. The links are 90 to 95% busy in the steady phase. These short runs moved 5.6 times the lost bytes
  instead of Clay's 4.5, probably for their short stripes. A checkpoint leaves the outbound direction idle, and the last stripes
  leave most links idle.
