# Filling a link without a queue

## Problem

With [paced credit](network-pacing.md), `links-20` had a reader p99 ratio of 3 to 4 and a limit ratio of 1.5 to 1.65. On 60 separate machines
at 5 MiB/s it collapsed: the p99 reached 8.8 s, and the rebuild moved 2.5 times the bytes that Clay needs.

**Shaped** runs below used 10 or 20 reserved cores of a shared machine, once each, so they are indications and not results. Every 20 ms a
probe sampled each link's bytes and `tbf` backlog, and the idle cores. **Simulated** runs are `LinkPacingTest`.

## Causes

The useful experiment was to tell every server its link's rate. What still failed then was not the estimator's fault.

| Observation | Cause | Change |
| --- | --- | --- |
| With the known rate, inbound queues of 1 MiB | A peer kept 2 to 3 fragments of unused credit, and nine sources spent it at once. The window grew with a round trip that included the queue. | Senders state their backlog. A peer gets one fragment and its part of the pipeline. |
| 5.5 bytes moved for each lost byte | A read takes seconds on a slow link, but a source that had not been asked counted as immediate. Ordinary sources looked slow, and repairs became decodes. | Compare with the mean read time: 4.7. Bypass nothing if over four drives are slow: 4.6. |
| Links at 40% and no idle core, 24 servers at 50 MiB/s on 10 cores | Each 16 KiB took five wake-ups and three sends | 32 KiB there, and the grant carries the delay report |
| Links at 30% and the cores 65% idle: limit ratio 2.05, and 1.05 without the limiter | [The processor's limiter](processor-scheduling.md) stayed at its minimum | It tolerates the time that a read takes on the link |
| A client on a fast link granted once for 16 fragments | Only grants carried reports, after the third change | A report goes alone if no grant is due |
| A checkpoint took 2.1 times as long on 120 separate machines | The pipeline's credit was divided between the connections of all classes | Each class has its own. Simulated, a checkpoint gets 67% of the links instead of 14%. Only the run of `c91aaab` below has it. |

## The estimator could go blind

It called a sample late above three times the recent mean delay, and measured delays from the minimum of the last 2 s. A queue that grows slowly
raises both. A variant whose noise could rise by only 0.1 ms in 16 samples still ran away in the simulation: a p99 of 397 ms against 17.5 ms
healthy. That is the probable cause of the collapse, which was not reproduced with the old code.

Nothing in the new estimator grows with its own queue. Jitter is the difference between consecutive delays. The base delay rises only as far as
the round trip shows a drift of the clocks. A foreign queue is what a drain leaves.

| Tried, simulated | Result | Kept |
| --- | --- | --- |
| The receiver subtracts the queue that its own rate explains from its reports | It also explained the senders' queues: p99 ratio 2.6 instead of 1.35 | No |
| One set of rules for clients and servers | A client blamed its own link for the servers' probes: a checkpoint got 35% instead of 87% | No |
| Grants pause after a burst of arrivals | 1.35 instead of 1.53, but with jitter a utilization of 0.73 instead of 0.88 | For gentle classes, with a tolerance for jitter |
| Jitter raises the threshold for a late sample | With jitter, up to 2.05 instead of 1.20 over three seeds | No |
| Fragments of 16 KiB instead of 32 KiB at 20 MiB/s | 1.08 to 1.29 instead of 1.32 to 1.37 | Yes |
| Servers start at 4 MiB/s instead of 16 | The first rebuild at 10 MiB/s with jitter: 0.99 to 1.38 instead of 1.10 to 2.77 | Yes |
| A target utilization of 0.92, runs of 24 samples, a probe every 1.3 s | Within the difference between seeds | No |

**Wrong guess:** that weights would let a rebuild use a checkpoint's time better than priorities. A checkpoint fills the inbound direction and
leaves the outbound one idle. By arithmetic a third of the link saves 0.07 of the 0.47 s that this costs, and makes the checkpoint half again as
long. `LinkPacer` now uses `ClassArbiter`.

## Runs

`links-20` on an idle 32-core machine, without the read-back, alternating the fragment size. The code was `9f107e0` with the limiter of `cb871d6`.
The virtual processors waited 211 s for their host in the first run, and 9 to 95 s in the others.

| Fragments | Limit ratio | Reader p99 ratio | Checkpoint time | p99 in the first restore, over healthy | CPU-s of the run |
| --- | --- | --- | --- | --- | --- |
| **32 KiB** | 1.06, 0.88, 0.87 | 4.63, 1.68, 1.56 | 1.32, 1.09, 1.31 | 3.8, 2.1, 2.3 | 333 to 375 |
| 64 KiB | 0.95, 0.86, 0.89 | 1.83, 1.88, 1.82 | 1.35, 1.27, 1.23 | 2.7, 3.0, 2.9 | 246 to 269 |

**Both goals are missed.** The p99 is already 1.3 to 1.9 times the healthy one while the server is down and nothing is rebuilt. The limit ratio of 0.8
allows 4.0 s. With TCP's headers and full links the bytes take 3.2 s, and the checkpoint 0.5 s more, which leaves 0.3 s for the start, the tail and
the margin below the capacity. The rate was afterwards lowered by 1%, and the saved-up time to one fragment. That was not timed on the idle machine.

| Other runs, once each | Limit ratio | p99 ratio | |
| --- | --- | --- | --- |
| 24 separate machines, 10 MiB/s, `2542690` with the old limiter | 1.29 | 1.10 | Valid. The restore's p99 was 1.65 times the healthy one, not 23. |
| 60 separate machines, 5 MiB/s, the same code | 1.53 | 1.41 | Valid |
| Shaped, 16 servers, 10 MiB/s, `994a761` | 0.98 | 1.11 | Valid |
| The same, `c91aaab` | 0.85 | 1.20 | Valid |
| Shaped, 16 servers, 20 MiB/s, 5 ms queue | 0.87 | 2.65 | The queue holds under two cells, so reads alone lose packets. The p99 rests on 3 reads. |
| The same with a 200 ms queue and readers at 50% | 1.15 | 1.46 | The checkpoint took 2.1 times as long. The busiest links were full for 94% of the rebuild. |
| Shaped, 14 servers, 20 MiB/s halved in mid-rebuild | | 1.22 | Valid |
| Shaped, 16 servers, a second loss during the rebuild | | | None of the 194 gentle repairs ended during the 144 urgent ones |

At 50%, sources that readers keep busy still turn repairs into decodes: 5.5 bytes per lost byte. Tripling the link's part of the mean read time gave 4.7,
but a limit ratio of 1.11, because those sources then were the bottleneck. It was not kept.

`ClayBeatsTheNetworkLimitOfReedSolomon` went from 0.739 to 0.66. `IsNearTheLimitOfTheNetwork` gained no margin: it gives 1.17 to 1.24, against a bound
of 1.25, as constants change the order of events.

## Open

- **The first 0.2 s of a rebuild set the p99 of a short run on shared cores.** Tasks, seals and inventories for all groups start at once, and
  reads take 20 to 80 ms. **Wrong guess:** first-touch faults of buffers were a fifth of those samples, but touching 64 MiB in advance left
  the p99 of that phase at 28 ms.
- A link that becomes a thousand times slower first receives the 4 MiB of credit that each idle connection has on a fast link.
- A fragmented payload is still copied once more by its receiver.
