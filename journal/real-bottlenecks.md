# The main job on capped machines

## Problem

Release 0.1.0 rode through a loss only if its own throttle was the bottleneck. [Network pacing](network-pacing.md),
[drive isolation](drive-isolation.md) and [processor scheduling](processor-scheduling.md) have the designs. This page has the runs that
judged them on separate machines, where the hypervisor capped each server and dcfs was told nothing.

## Runs

24 servers of 2 cores and 4 clients of 4 cores, 2 ms apart, with 256 MiB for each server and 256 KiB reads at 20% of the bandwidth. The fault was a
power loss. Each row is one run.

| Cap | Code | Reader p99, rebuild over healthy | Checkpoint time | Limit ratio | p99 in the two restores, ms |
| --- | --- | --- | --- | --- | --- |
| Disks, 10 MiB/s | 0.1.0 | 5.8 | 1.02 | 1.04 | |
| | Measured caps | 0.74 | 1.06 | 0.80 | 461, 737 |
| | And streams in the read-ahead class, and the other changes up to `e2461f1` | 1.52 | 0.97 | 0.80 | 103, 48 |
| Links, 84 Mbit/s | 0.1.0 | 132 | 10.7 | 3.18 | |
| | Paced credit | 4.49 | 1.58 | 1.61 | 678, 882 |
| | And a guaranteed share of 5%, not 25%, and a faster recovery of the rate | 2.01 | 1.51 | 1.58 | 707, 694 |
| | `e2461f1` | 1.80 | 1.37 | 1.74 | 971, 47 |

- On capped links, the rebuild moves 19 to 25 MiB/s once it runs alone, against a limit of 21. It nearly stops during the checkpoint and the
  restore, which take a third of so short a rebuild.
- The first restore still delays readers there, and the second does not. A guess, not tested: an idle link's rate is learned only
  at its first queue.
- A phase has 1,600 to 3,000 reads, so its p99 rests on 16 to 30 of them. That may be all that separates 0.74 from 1.52.

## Faults on the same machines

With the links capped, 8 mounts ran `dcfs bench record` for 200 s on commit `e713f51`. The faults were a partition of 30 s, one disk at 2 MiB/s and
one at 20 operations per second, two power losses, a pause beside 20% packet loss, and a one-way partition of two servers. Of 125,770 calls none
failed, and the longest took 2.4 s. `fsck` was clean.

The history has no violation with `--clock-error 10ms` or `50ms`. With 2 ms it has two: a listing on one machine lacks a change that had returned
6.4 or 2.4 ms earlier on another. Both are of the same pair of machines and direction, which fits a clock offset. The offset was not measured.

## Against release 0.1.0

### With one piece thread

`3edd1cc` and `337aeac` alternated three times on an idle 32-core machine, with the commands of `docs/user/performance.md`. The virtual processors
waited for their host for 29 to 68 s in the old runs, and 119 to 244 s in the new ones.

| Case | Figure | 0.1.0 | `337aeac` |
| --- | --- | --- | --- |
| `links-20` | Reader p99, rebuild over healthy | 10.4, 10.8, 13.1 | 4.02, 3.02, 3.11 |
| | Checkpoint time | 3.91, 3.88, 2.99 | 1.47, 1.25, 1.30 |
| | Limit ratio | 0.91, 0.84, 0.96 | 1.65, 1.48, 1.62 |
| `cores` | Reader p99, rebuild over healthy | 19.6, 19.9, 24.8 | 1.55, 1.59, no result within 100 s |
| | Checkpoint time | 18.3, 14.5, 6.2 | 1.34, 0.99 |
| | Rebuild, s | 4.0, 4.5, 5.4 | 23.0, 21.8 |
| `drives-20` | Reader p99, rebuild over healthy | 1.13, 1.16, 1.18 | 1.09, 1.09, 1.16 |
| | Limit ratio | 0.73, 0.76, 0.71 | 0.77, 0.77, 0.78 |
| Streams | Reads, GB/s | 9.68, 8.87, 7.57 | 6.66, 5.69, 5.01 |
| | Writes, GB/s | 5.36, 5.11, 4.15 | 4.92, 5.07, 4.11 |
| | One reader, GB/s | 2.09, 1.83, 1.57 | 1.65, 1.61, 1.40 |
| Random reads | p50, ms | 0.54, 0.59, 0.79 | 0.82, 0.87, 1.16 |
| Small files | Creates per second | 1,367, 1,648, 1,423 | 1,369, 1,318, 976 |

- **The readers' latency was paid for with rebuild speed**: 1.8 times as long on links, and 5 times on cores. On links, the pacer and the processor
  limiter were not timed apart.
- Reads lost a third. Memory drives no longer use `sendfile`, which flash never could; that change was not timed apart from the others either.
- Whether the third `cores` run was slow or hung is unknown.

### With data threads

`3edd1cc` and `b988437` alternated **twice, not three times**. A round took 460 to 550 s against an estimate of 400, so the third reached the
deadline of the measurement. Its only case, `links-20` on `b988437`, was ended after 57 s; complete runs take 59 to 61 s. Figures are in the order of
the runs. No completed run had a wrong byte or a failed operation.

| Case | Figure | 0.1.0 | `b988437` |
| --- | --- | --- | --- |
| `links-20` | Reader p99, rebuild over healthy | 13.7, 10.3 | 1.60, 1.52 |
| | Checkpoint time | 3.31, 3.56 | 1.18, 1.12 |
| | Limit ratio | 0.96, 0.84 | 0.89, 1.00 |
| | Longest read, ms | 649, 159 | 35, 575 |
| | Steal time, CPU-s | 0, 1 | 78, 1 |
| `cores` | Reader p99, rebuild over healthy | 35.7, 19.2 | 1.49, 1.56 |
| | Healthy p99, ms | 5.5, 6.1 | 7.4, 5.7 |
| | Checkpoint time | 4.37, 6.30 | 1.35, 1.16 |
| | Rebuild, s | 5.2, 4.5 | 12.9, 7.1 |
| | CPU-s per rebuilt GB, with the readers' cost | 20.0, 18.4 | 41.5, 26.1 |
| | Steal time, CPU-s | 7, 36 | 15, 2 |
| `drives-20` | Reader p99, rebuild over healthy | 1.16, 1.21 | 1.12, 1.11 |
| | Checkpoint time | 1.23, 1.17 | 1.13, 1.12 |
| | Limit ratio | 0.76, 0.74 | 0.72, 0.71 |
| | Longest read, ms | 43, 39 | 143, 118 |
| | Steal time, CPU-s | 15, 0 | 3, 0 |
| Streams | Reads, GB/s | 9.54, 8.91 | 6.65, 6.82 |
| | The same, CPU-s/GB | 1.62, 1.73 | 2.51, 2.47 |
| | Writes, GB/s | 5.11, 4.49 | 4.60, 4.69 |
| | One reader, GB/s | 1.83, 1.77 | 1.84, 2.03 |
| Random reads | p50, ms | 0.60, 0.60 | 0.82, 0.74 |
| | p99, ms | 2.01, 1.84 | 1.85, 1.66 |
| Small files | Creates per second | 1,522, 1,508 | 1,203, 1,242 |
| | Cold `stat` calls per second | 15,501, 14,678 | 13,128, 12,698 |
| | Cold reads per second | 4,459, 4,305 | 4,585, 4,622 |

- The rebuild on links is about as fast as in 0.1.0 again, with a seventh of the readers' p99. Both goals are still missed. It read 7.9 and 8.2 bytes
  per lost byte there and 8.0 and 8.3 on cores, as Reed-Solomon would, against 4.5 with the throttle.
- The one `cores` run under 1.5 is doubtful: it had steal time, and its healthy p99 was the highest.
- Worse than 0.1.0, without steal time: streaming reads by 27%, creates by 19%, `stat` by 14%, the random reads' p50 by 30%, and the longest
  read with the throttle. The causes were not timed apart.
- The first `cores` run of 0.1.0 took 141 s in all and the other three 65 to 80 s, so a run can exceed 100 s without a hang.
- `links-50`, `links-halved` and `unthrottled` were not run.

## Against the baseline

`08d23fa` and `53c1250` alternated three times on the throttled main job:

    dcfs bench ride-through --bytes-per-server 256MiB --healthy-duration 3s --grace-period 3s

The `fio` and copy rows are `measure_mounts` of `measure-release.sh`, which ran only in the first three runs for lack of time. The first pair is
doubtful because of the host's contention, and it has the new commit's only figures in those rows.

| Figure | Baseline | `53c1250` |
| --- | --- | --- |
| Wait for the host's processors, CPU-s | 111, 23, 4 | 84, 11, 8 |
| Exposure time, s, with the grace period | 7.41, 6.93, 7.17 | 5.48, 5.13, 5.49 |
| Limit ratio | 1.43, 1.26, 1.33 | 0.78, 0.78, 0.81 |
| Healthy p99, ms | 10.6, 11.1, 10.6 | 10.3, 10.5, 10.5 |
| Reader p99, rebuild over healthy | 30.7, 22.3, 18.3 | 1.28, 1.01, 1.00 |
| Longest read, ms | 383, 271, 229 | 92, 27, 19 |
| Checkpoint time, rebuild over healthy | 1.01, 1.02, 1.09 | 1.04, 1.14, 1.11 |
| Valid | No, no, no | Yes, yes, yes |
| `fio`: second write, GB/s | 4.68, 4.75 | 5.05 |
| Cold read, GB/s | 2.24, 6.31 | 6.17 |
| One read stream, GB/s | 0.77, 0.48 | 0.81 |
| `cp -a` of 763 files, s | 5.94, 5.21 | 3.49 |

No run of the main job had a wrong byte or a failed operation. These runs show no gain in streaming throughput over the baseline.
