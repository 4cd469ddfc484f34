# Restores that neither starve other readers nor feed their own congestion

On saturated links, a resharded restore raised other readers' p99 70 to 90 times, and sent 1.6 to 2.0 times its bytes. One server at 40% of the
others' speed made a checkpoint take 2.8 times its limit. On slow drives, a restore took 3.5 times its limit.

## Method

Real processes ran on four cores of a machine with a load average of 80 to 300, so **each figure is one run, and none is a result**. They show causes.
Sixteen servers have links of 2.5 MiB/s, shaped by the kernel with 100 ms of queue. 96 libdcfs processes each move 2 MiB, beside
open-loop `O_DIRECT` reads of 128 KiB at 20%. Time is over the limit, p99 over the healthy one, and bytes include about 0.12 of framing.
At a load average above 230, saves took six times their limit with the old and the new code, and three runs of an intermediate version ended with `EIO`.

| Case | 0.5.3: time; p99; bytes | With these changes and [the new estimator](link-estimator-noise.md) |
| --- | --- | --- |
| Slices of 1 MiB | 1.66; 73; 1.58 | 1.61; 7.4; 1.22 |
| First save | 1.53; 7.5; 1.14 | 1.62; 2.0; 1.13 |
| Second save | 1.44; 3.3; 1.13 | 1.51; 1.3; 1.13 |
| Restore of whole files | 2.36; 78; 1.83 | 2.73; 37; 1.74 after the saves. 1.69; 6.8; 1.25 alone. |
| Restore of one shared file, 32 processes | 1.85; 44; 1.78, with 50 ms of queue | 1.46; 6.6; 1.28 |
| Save with a slow server, 40 servers | 2.78 | 1.41 |
| Restore from slow drives, through mounts | 3.48 | 1.90, 1.94 |

The restore of whole files can still overflow the links' queues: 9,165 packets were dropped in its worse run, against 31,518.

## Each change

| Change | Without it | With it |
| --- | --- | --- |
| Cached reads of 512 KiB or more are paced, which ends E65 together with the estimator | Another read waits over 2 s, simulated | Under 2 s |
| The read-ahead window follows the median piece's scaled latency | 15.1 s, simulated; limit 4.3 | 6.8 s |
| Paced pieces are probed early and replaced only if they are stragglers | A restore sends 1.25 times its bytes, simulated | 1.01 |
| A reconstruction must save more time than it costs | Slices: time 2.04, 2.18; bytes 1.35, 1.37 | 1.72, 1.77; 1.19, 1.21 |
| Repeated false silences show congestion | Slices, old estimator and 50 ms of queue: time 10.4, bytes 4.2. New estimator: 1.72, 1.27. | 3.9, 2.0. New estimator: 1.61, 1.22, which is within the noise. |
| Reads of whole rows omit busy drives | One slow server: 4.3 s, simulated | 3.6 s |
| A stripe takes the least loaded of eight groups | Slow server: 2.69. A drive at half speed, simulated: 10.0 s. | 1.41; 6.1 s |

The first and third rows were not measured apart. The estimator had a few later changes. The fourth row was measured with a prototype of its fix.

## What I got wrong

I expected the restoring processes to cause the extra bytes. Once they were paced and replaced only stragglers, a trace showed that the
16 small readers did: each reconstruction of 128 KiB sends 576 KiB at the highest priority, and overflows nine more queues. In one run, silences of 600 ms then
counted as deaths, and the restore took 62 s. Without any extra read, the slices took 1.69 at a p99 ratio of 1.5, so that is the floor.

The budget did not stop it, because a new process starts with 64 MiB, which is two minutes of such a reader's traffic. A smaller budget would leave
reads waiting for a slow server, so the cost of a reconstruction is now compared in time: the mean latency of the piece, times the additional bytes over its own.
That is 1 ms on flash, and rises with congestion.

| Also tried | Result |
| --- | --- |
| Pacing without the estimator's fix | Slices: time 2.3 to 6.1. Do not use one without the other. |
| Four queued transfers in a row empty the budget | No gain: 2.99; 40; 1.81. |
| The cost rule for silent servers too | No gain, and a later reaction to a dead server |
| The straggler rules for reads with priority too | A dead server delayed a read by 175 ms instead of 106 |
| A paced piece is late at four times its peers' latency | Two dead servers delayed a large read by 248 ms, against 148 at twice, and 83 before |
| Refunding necessary work, and pricing connections | Never had a caller. Deleted. |

A drive is omitted if its latency exceeds 1.5 times the median plus a margin. `RebuildUnderLoadTest.MeetsItsGoalsOnAHalfLoadedNetwork` failed with a margin of 10 ms, so I compared margins in three seeds.
Its bound on the ratio, 1.5, is within the seeds' spread for every margin. At 5 ms its own seed gives 1.49.

| Margin | Healthy p99, ms | In the rebuild |
| --- | --- | --- |
| No omission | 15.9, 13.0, 13.6 | 20.7, 21.0, 19.0 |
| 10 ms, as in the runs above | 13.6, 11.8, 13.0 | 21.8, 20.2, 20.5 |
| **5 ms** | 12.4, 10.9, 12.0 | 18.5, 18.5, 17.7 |
| 2 ms | 11.5, 11.0, 11.0 | 17.1, 18.2, 18.1 |

## Costs

A loader that reads large samples at random, one at a time, on idle links. Simulated with 12 servers and a round trip of 100 us, in ms for each read:

| Link | Sample | With priority, as before | Paced: the first 10 | The next 20 |
| --- | --- | --- | --- | --- |
| 25 GB/s, never used before | 512 KiB | 0.31 | **22** | **9.8** |
| The same, a second process | 1 MiB | 0.33 | **5.0** | **2.0** |
| The same, a third | 4 MiB | 0.47 | 3.1 | 0.59 |
| 1.2 GB/s | 1 MiB | 0.43 | 1.1 | 0.23 |
| 100 MiB/s | 1 MiB | 1.57 | 2.3 | 1.57 |
| 5 MiB/s | 1 MiB; 4 MiB | 25; 106 | 29; 137 | 29; **166** |

So the goal that such a loader is no slower is met only once the links are measured, and not on very slow links. The pacer's rates start low, and rise only with traffic. `O_DIRECT` avoids it.

- Omitting a data piece costs a decode.
- A slow server receives fewer pieces, which rebalancing later corrects.

## Not built

A stripe still waits for a slow member until it has taken four times as long as its peers, and no rewrite starts while the peers took over 1.5 s.
By the code, that can explain a checkpoint that trickles for 40 s after peers that took 10 s. The choice of groups only makes it rarer.

## Steering must not follow ordinary differences

Writers first counted every latency above 50 ms as load. While the pacers of a new cluster were still raising their rates, that filled small drives unevenly.
`FullClusterTest` with 16 servers then needed rebalancing, and one write waited 19.5 s for it. The rebuild of a few pieces for each drive was less even too. One simulated seed each:

| A member's latency counts above | The full cluster | `IsNearTheLimitWithFewPiecesPerDrive` | A server at half speed gets under 70% of its share |
| --- | --- | --- | --- |
| 50 ms | Waits | 1.19 | Yes |
| 250 ms | Passes | 1.33 | Yes |
| 50 ms plus twice its group's median | Waits | 1.21 | Yes |
| 125 ms plus that | Passes | 1.22 | Yes |
| **250 ms plus that** | Passes | 1.15 | Yes |
| 500 ms plus that | Passes | 1.18 | Yes |
| No steering | Passes | 1.18 | No: 90% |

The figures of `storm-cases` above were measured with the first rule. Nothing yet bounds the imbalance that a lastingly slow server causes: only rebalancing corrects it.
