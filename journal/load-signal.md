# One load signal, and the bytes of a rebuild

## Problem

On 240 uneven machines, release 0.5.3's links carried 6.9 bytes for each lost byte instead of 4.5. Replies reported a link's load only under
dcfs's own throttle, which also scheduled by class, so the heuristics had been tuned with more knowledge than real links give. Six constants
chose between a repair and a decode, and a repair that gave up discarded its halves, for 12 bytes instead of 8.

## The signal

| Choice | Why | Rejected |
| --- | --- | --- |
| A link's backlog is what waits at its own pacer | A reply that waits for the receiver's credit says nothing about the source. | All queued bytes |
| Its bandwidth is the estimator's rate, less the recent throughput of the earlier classes | With readers at 20%, a link that is 3 times slower leaves the rebuild 6 to 8 times less. | Bytes per time with waiters: sparse traffic waits only behind client reads, so it is biased low (argued, not built). |
| Links and drives have separate fields | The rate of a link that was never full is only a lower bound. In the old `bandwidth` field, clients would have taken it for a slow drive. | The minimum of the two |
| The throttle is a token bucket below the pacers | It then needs no scheduler, no calls between threads and no case in the RPC layer. | |
| `LoadTable` serves workers and clients | | `SlowDriveTable` stays apart. It ranks outliers by observed delays and stalls, which no report carries, so a merge would remove no logic. |

The throttle first had a burst of 32 KiB in both directions. That hid 2.5 ms of a healthy read's transfer time, and not of one in a rebuild, so
`MeetsItsGoalsOnAHalfLoadedNetwork` gave p99 ratios of 1.39 to 1.55. The sender now pays the transfer time, as under the old throttle: 16.4 and 20.7 ms, or 1.26.

## The rule

A resource's price is its wait over its bandwidth, which minimizes the sum of the squared waits. The wait alone cannot tell a slow source from a busy one.
A worker hears from a slow source only every few seconds, so the source itself compares its price with a limit in the request, and declines without data.
With the halves kept, a late decision costs no bytes, so the worker decides only when the other eight have brought fresh reports.

`rebuild_benchmark`, 24 servers, simulated time, **one seed for each cell**. Each cell has the limit ratio, and the bytes read to omit sources, for each rebuilt byte.
Seeds differ by 0.3 in a ratio, and by 3 with three slow links. The rows were run on an early version of [ranges](ranges.md), with the old link estimator.

| The limit is 8 times | One slow link | Slow drive | Two generations | Three slow links | 4 servers paused half the time |
| --- | --- | --- | --- | --- | --- |
| 1,000 x the others' mean price (almost never omit) | 5.61; 0.24 | 5.44; 0 | 2.54; 0 | | 3.11; 0 |
| 0.4 x the mean | 2.17; 1.85 | 1.75; 1.62 | 3.73; 2.87 | | 4.10; 2.41 |
| The mean, as the theory says | 1.95; 1.25 | 1.85; 1.31 | 2.66; 0.43 | 7.50; 2.72 | 3.37; 0.87 |
| 2 x the mean | 2.12; 1.12 | 1.89; 1.20 | 2.71; 0.15 | | 3.06; 0.21 |
| The root mean square | 1.90; 1.22 | 1.88; 1.26 | 2.57; 0.15 | 7.44; 2.54 | 2.95; 0.59 |
| The highest | 1.87; 1.23 | 1.90; 1.22 | 2.56; 0.04 | 7.96; 2.36 | 3.55; 0.50 |
| The same, throughputs with a half-life of 4 s instead of 1, and at least 15% of the rate | 1.83; 1.22 | 1.90; 1.22 | 2.44; 0.01 | 6.35; 2.29 | 3.17; 0.38 |
| The highest, 4 s, and three times the limit for an accepted read (later ranges) | 2.00; 1.12 | 1.99; 0.98 | 2.53; 0.00 | 5.92; 1.70 | 3.12; 0.03 |
| The same, and a source may decline the repeated read too | 2.15; 1.20 | 1.97; 0.95 | 2.54; 0.01 | 8.58; 1.87 | 3.51; 0.11 |

The mean fails because a price is noisy: it is a backlog over the square of a bandwidth. Among several equally slow sources, one often looks worse than all the others together.
The highest price costs little with one slow server, and reads the fewest bytes on uneven machines.

With the new link estimator, three times the limit discarded 7 halves in a task of 30 stripes, so a repair now uses eight. In one seed that changed the slow link from 2.48 to 1.92, and the slow drive
from 1.95 to 2.31, so it is not known to be faster. **The final rule**, seeds 1 to 3:

| Case | Limit ratio | Payload bytes for each rebuilt byte |
| --- | --- | --- |
| Even links | 1.34, 1.34, 1.32 | 4.60, 4.57, 4.59 |
| One slow link | 1.92, 2.21, 2.01 | 5.72, 5.90, 5.77 |
| Slow drive | 2.31, 1.99, 2.05 | 6.07, 6.09, 6.00 |
| Two generations | 2.46, 2.42, 2.58 | 4.68, 4.68, 4.70 |
| Three slow links | 7.20, 5.89, 4.33 | 7.82, 7.56, 6.98 |
| Pauses, seed 1 | 3.50 | 5.26 |

The third seed of three slow links had a reader p99 ratio of 87, which was not examined. One run of real processes with one slow link, and a rule close to this one, gave 1.99 and 5.6 bytes on the wire.

A decode, which replaces a late source by one spare, keeps three times the mean. With the highest price, `IsNearTheLimitWithFewPiecesPerDrive` went from 1.19 to 1.21.

## Where the bytes go

`rebuild_traffic` in the status divides them. Simulated, with three times the limit and the old estimator, for each rebuilt byte:

| | Even links | Two generations | Pauses |
| --- | --- | --- | --- |
| The code's minimum | 4.50 | 4.50 | 4.50 |
| Omitted sources | 0.00 | 0.00 | 0.03 |
| Discarded: moved tasks, repeated ranges, late replies | 0.00 | 0.00 | 0.15 |
| The rest of the payloads, mainly pieces that another server decoded | 0.07 | 0.20 | 0.26 |
| Frame headers, credit, checksums, requests, heartbeats and maps | 0.25 | 0.36 | 0.34 |
| **All** | **4.82** | **5.06** | **5.28** |

The headers are the model's 100 bytes for each frame, at 1 or 2 MiB/s with fragments of 4 to 8 KiB. They shrink as links get faster. TCP's own headers are not modelled.
One run of real processes, on 24 links that the kernel shaped to 4 MiB/s and on busy cores, received 5.0 bytes on the wire, TCP and IP included. The payloads were 4.58:
a minimum of 4.55, nothing for omissions or failures, and 0.01 abandoned. Checksums were 0.02.
The run on 240 machines had no such counters, so its 6.9 cannot be divided afterwards.

A source accepts reads until it has measured its limit, and those halves can arrive after the others have replaced them: 10 halves in a task of 30 stripes, on a link with a tenth of the initial rate.

**Wrong guess:** the first simulated benchmark's 7.5 bytes on even links were no fallback. It counted drives' bytes, and a fast drive reads across the gaps in a half.

## What stands in the way

The goals of 1.5, 2.0 and 4.0 are missed. In these simulations the readers take 50 to 70% of a slow server, because they do not avoid it. The floors are calculated:

| Case | Floor of the ratio | Why |
| --- | --- | --- |
| One slow link or drive | 1.25 times that of even machines, which is 1.35 to 1.44 | It has so little left that nearly all of its 39% of the stripes are decoded, for 5.7 bytes. |
| Two generations | 2.0 | Each stripe has four or five slow sources, which have about 590 KiB/s left. |
| Three slow links | About 4 to 4.5 | A third of the stripes have two or three of them, which have about 190 KiB/s left. |

Not tried: starting the tasks with several slow sources first, so that those never idle, and never serve a stripe that could omit them.
