# The link estimator under stalls, bursts and new connections

## Problem

On 240 virtual machines with links of 8 MiB/s, the inbound links were 42% busy in a checkpoint and 35% in a rebuild. The hosts stole 10 to 50% of
the processors' time. On one machine, a restore by new processes drove the estimates of 5 MiB/s links to 25 MiB/s. A model said that
[the estimator](link-estimator.md) takes TCP's slow start for a queue.

## Method

The traffic of `LinkPacingTest` ran in the simulation with 16 to 120 servers at 8 MiB/s, readers at 20% and a one-way delay of 1 to 2 ms. To steal time, a host's
process and packets stop for exponential periods, and every tenth host loses 3.5 times the stated fraction. **Use** is the busy fraction of the servers' inbound links,
in a rebuild of what the readers leave. **p99** is over the healthy one. As before, the useful control was to tell every server its link's rate.

| Use, one seed | 0.5.3 | Known rate |
| --- | --- | --- |
| Checkpoint, 32 servers, no noise | 0.79 | 0.90 |
| Checkpoint, 120 servers, 12% stolen in periods of 15 ms | 0.58 | 0.79 |
| Checkpoint, 32 servers, 25% stolen in periods of 5 ms, in which the link stops too | 0.41 | 0.71 |
| Rebuild, the same | 0.53 | 0.77 |
| Rebuild, 120 servers, 12% stolen in periods of 15 ms | 0.75 | 0.78 |

So the estimator can explain a factor of 1.1 to 1.7 in a checkpoint, and 1.0 to 1.5 in a rebuild. **It does not explain links at 35%.**

## Causes

| Cause | Change |
| --- | --- |
| Grants wait behind a client read on the outbound link, and then arrive together. The burst only made up for the idle time before it, but was drained, seven times a second. | A queue is drained only if the throughput is below the rate, or the queue is long. |
| One stall delays every fragment in flight, which looked like a queue. | A fragment that entered the link after the first late one arrived must be late too. |
| Time in which the pacer's thread did not run counted as the link's. Each cut was below the last, and no trial succeeded: a host that lost 42% of its time settled at 0.36 of its link. | `LinkRate` measures that time, and throughputs omit it. |
| A measurement ended at any sample, with its peer's delay. | It runs between the groups' lowest delays. |
| With jitter, nearly every sample was late. | The median jitter between connections raises the threshold. The mean, which failed earlier, includes peers' queues. |
| A new connection measures above a minimum that includes the queue. | For 2 s, a client's round trip above the lowest of all new connections counts as queue. |
| Slow start | The receiver models the window, and expects its round trips. |
| At 25 GB/s a trial took 40 us, less than its own uncertainty, and always succeeded. | A trial takes 1 ms, and the next begins two round trips later. |
| Credit that enlarged a new connection's idle window reserved the link. With 12,000 connections at 25 GB/s, use was 0.54. | Only credit for bytes that exist reserves it. |

Each column adds one rule to those before it, in prototypes with 20 servers. One seed, so differences under 0.05 are noise.

| Use | 0.5.3 | Outlast a stall | Lowest delays | Jitter | Drain only overload, with trials a round trip apart | Omit stalls |
| --- | --- | --- | --- | --- | --- | --- |
| Checkpoint, no noise | 0.80 | 0.80 | 0.78 | 0.80 | **0.90** | 0.90 |
| Checkpoint, delay of 1 to 6 ms | 0.79 | 0.79 | 0.75 | 0.77 | **0.90** | 0.90 |
| Checkpoint, 12% stolen in periods of 15 ms | 0.55 | 0.60 | 0.58 | 0.62 | 0.62 | 0.57 |
| Checkpoint, 12% in periods of 5 ms, jitter, slow start | 0.67 | 0.70 | 0.66 | 0.69 | **0.80** | 0.83 |
| Rebuild, 12% in periods of 15 ms | 0.76 | 0.79 | 0.78 | 0.81 | 0.81 | 0.82 |

With 14% stolen in periods of 5 ms and a link that stops too, omitting stalls from measurements took a checkpoint from 0.69 to 0.81. The rule for new connections alone took the p99 in a restore
by 192 new clients from 58 to 1.04.

## Tried and not kept

| Option | Result |
| --- | --- |
| The rule for new connections between servers too | Their round trips include both links' queues. A rebuild's use fell from 0.99 to 0.82. |
| Ignore new connections' timely samples, or add their hidden delay only in a late run | p99 of 9 and 20 in that restore |
| Cut only to the higher of two measurements, or to the last trial's throughput | 0.02 more use under stalls, but the first overshoot lasted a second: p99 of up to 4.2 in a rebuild |
| Ignore a shrinking queue before the first cut too | The start releases more than the rate, so the queue only seemed to shrink: p99 of 4 to 18 |
| Wait for the mean round trip between trials | After a stalled link it is stale: 0.42 instead of 0.88 after 3 s |
| Never grow above the measured throughput plus the tolerance | 0.04 less in a checkpoint with jitter |
| **Wrong guess:** clients cut their own rates in a checkpoint | Forbidding them to changed nothing. |

Asking for more evidence made the first overshoot larger. With a round trip of 25 ms, the p99 of a first rebuild was 2.24 (mean of three seeds). Limiting the growth after a late group gave 1.57,
two round trips between trials 1.49, and both 1.23. The first cut also no longer allows for its measurement's uncertainty: with that, it left 18 of 19 MiB/s on links of 12.5,
and `MeetsItsGoalsOnAHalfLoadedNetwork` had a p99 of 1.79 instead of 1.41.

## Result

| Simulated, 16 servers, three seeds: mean use; mean and worst p99 | 0.5.3 | Now |
| --- | --- | --- |
| Rebuild, no noise | 0.96; 1.21, 1.56 | 0.96; 1.11, 1.28 |
| Rebuild, delay of 10 to 15 ms | 0.94; 1.31, 1.51 | 0.94; 1.09, 1.14 |
| Rebuild, half of the servers 5 ms away | 0.95; 1.58, 1.82 | 0.96; 1.24, 1.33 |
| Rebuild, 14% stolen in periods of 5 ms, links too | 0.69; 1.13, 1.24 | 0.86; 1.16, 1.24 |
| Checkpoint, delay of 1 to 6 ms | 0.78; 1.09, 1.16 | 0.88; 1.24, 1.31 |
| Checkpoint, 12% stolen in periods of 15 ms | 0.62; 1.18, 1.40 | 0.72; 0.99, 1.22 |
| Checkpoint, 14% stolen in periods of 5 ms, links too | 0.62; 1.07, 1.13 | 0.78; 1.10, 1.12 |
| Restore by 192 new clients at 5 MiB/s. 0.5.3 has two seeds. | p99 of 36 and 47 | 0.96; 1.13, 1.54 |

`FastLinkPacingTest` has 25 GB/s, a round trip of 200 us and 12,000 mostly idle connections of one client process. It passes its bound of 0.85 in both directions. Without the rules for slow start and
new connections, use is 0.46 outbound and 0.15 inbound, which confirms the model. A first attempt with 12,000 client processes gave 0.84 to 0.92 for 0.5.3: their own low rates probably kept the
fragments small. Slow start was not tested with real TCP at that speed.

With real TCP, on 16 links that `tbf` limits to 5 MiB/s, 96 new processes saved and restored 2 MiB each. Each version ran once, on four cores of an overloaded machine.
Both used the new libdcfs. The new servers also had the load signal for real links.

| Time over the limit; p99; dropped packets | 0.5.3's servers | New servers |
| --- | --- | --- |
| Save | 2.25; 24; 778 | 1.94; 13; 83 |
| Restore | 3.74; 69; 16,415 | 2.52; 21; 2,502 |

The main job also ran with real TCP through tunnels in user space, which add 0.5 to 1 ms in each direction and stop with their server for 12% of the time, in periods of 15 ms.
It had 16 links of 4 MiB/s, and ran once for each version, on the same four cores. The last two versions are a few commits apart.

| | Rebuild over its limit | p99 | Checkpoint in the rebuild over the healthy one |
| --- | --- | --- | --- |
| 0.5.3 | 2.37 | 1.10 | 1.75 |
| With [ranges](ranges.md) and the load signal | 2.09 | 1.01 | 1.45 |
| With this estimator too | 1.75 | 1.07 | 1.14 |

## Open

- An idle server learns its rate only from traffic. One synchronous reader of 512 KiB on idle links of 25 GB/s needs 23 ms for each of its first ten paced reads, and 3 ms for reads 30 to 100, against 0.11 ms unpaced.
- If one connection's credit limits it, no queue forms, and the rate can stay 30% above the link's.
- At 25 GB/s every idle connection may keep 4 MiB of credit, however many there are.

## The margin below the capacity

With readers at half of a link, a margin of 7% costs a rebuild 14% of what they leave. `MeetsItsGoalsOnAHalfLoadedNetwork` missed its bound of 1.25, and no window or choice of tasks changed that. Seeds 1 to 3:

| Target utilization | Rebuild over its limit | Reader p99 in the rebuild, ms |
| --- | --- | --- |
| 0.93 | 1.25, 1.22, 1.23 | 18.9, 17.5, 21.5 |
| 0.94 | 1.24, 1.20, 1.24 | 18.9, 17.8, 17.8 |
| **0.95** | 1.24, 1.21, 1.21 | 18.8, 17.4, 17.7 |
| 0.96 | 1.19, 1.20, 1.17 | 17.3, 17.1, 19.2 |

At 0.96 the rate would be 99% of a measured throughput, which drains a queue too slowly (not measured). The figures above this section are for 0.93.
