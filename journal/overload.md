# Overload costs only time

Figures are single runs on a machine that other work kept busy (load 30 to 110 on 32 cores), or single seeds of the simulation
where marked. They show causes and orders of magnitude, and are not results.

## Problem

Sixteen mounts that wrote to 12 healthy drives of 2 MiB/s lost every file. A piece timed out after 10 s in a queue, its stripe was
written again behind the abandoned pieces, and after a minute the file's buffered writes were dropped. The client alone had seven rules
for "slow or dead": piece, stripe and read timeouts, probes with an overload exception, slow marks, late marks, and their eviction.
Only hedges had a budget.

## Design

`docs/design/client.md` has the rules. Three ideas replace the old ones.

- **Ask, instead of timing out.** A probe returns each drive's completed bytes and stall time. Counting only the client's own
  acknowledgements was rejected: with enough clients, a fair queue gives each none for a minute.
- **Slow is a rank.** A drive is slow if its delay is twice that of the third slowest domain. There is no cap and no eviction.
- **The budget measures spare capacity.** A fixed 1/32 of the traffic cannot pay for reading around two slow servers of twelve, which
  doubles the bytes, and is too much at 95% utilization. So transfers that met no queue fill the bucket, and queued ones drain it.
  A limit on concurrent extra work was considered and not built: even one reconstruction per client is too much near saturation.

The first commit has all three, so their separate gains were not measured.

| Case, real processes | Before | After |
| --- | --- | --- |
| 16 mounts, 32 writers, 12 drives of 2 MiB/s | 32 get `EIO` (as reported) | No error, 92% of the bandwidth |
| 48 mounts, 240 writers, 12 drives of 1 MiB/s | | No error, 89% |
| One mount, 1,200 writers, 12 drives of 2 MiB/s | | No error, 89% |
| 64 writers on a mount with a ninth of a core, 240 servers (with the new handshakes) | 37 get `EIO` (as reported) | No error, 5 to 7 pieces per server |
| 24 s of queued reads, `memory_limit` 64 MiB | 32 to 50% `EIO`, 284 MiB (as reported) | No error, 37 MiB |
| One of 24 servers lost at 75% load: longest read | 11 to 17 s (as reported) | 4.5 s |
| Two servers of three drives at 2 MiB/s: longest write and close, rewrites | 6.9 s, 179 | 1.8 s, 59 |
| The same with one drive per server | 2.1 s, 114 | 2.8 s, 53 |
| 128 writers and a reader on one mount, drives of 10 MiB/s: p99, against another mount | 4,337 ms, 31 ms | 63 ms, 24 ms |
| The same at 2 MiB/s | | 88 ms, 88 ms |

## Reads behind writes

The kernel has one request queue per mount, and the mount stopped reading it while writes waited for memory. Reading on would take
1 MiB per writer without bound. The mount now buffers the write and delays the *reply*, so a waiting writer has nothing in the queue.
A released writer is charged for its next write, or one opening would release all of them. The first version kept the payload
referenced during the wait: a mount limited to 64 MiB took 167 MiB, and 104 MiB without that.

## What went wrong

| Guess | What happened | Change |
| --- | --- | --- |
| The first 0.5 s of a silence can be charged to the budget | With an empty budget a read took 610 ms (simulated) | Silence is free for reads |
| Every answered probe is a sample for the silence timeout | Servers that returned from pauses raised it: 450 ms for two silent servers | An overdue answer counts only if more than two peers are late |
| A refill of 2 MiB/s is small | It was eight times a drive of 258 KiB/s, and clients without completions never learnt of the overload | Long waits halve the budget: 421 late rewrites remained in that seed. Pending pieces count too, and busy drives are waited for: 0. The burst took 316 s and then 338 s, so the rewrites were not its main cost. |
| A silent server justifies a rewrite at once | On congested links one late probe discarded stripes that had taken 15 s | The silence must last half as long as the work it discards: 1,162 late rewrites became 377, and 211 s 174 s (simulated) |
| A drive's reported bandwidth is current | Recovered drives kept their low estimates and outranked a slow one; a stripe alternated between two slow drives for 3.3 s | The estimate counts only up to the measured latency, and rewrites back off |
| A probe always shows progress | On a link of 310 KiB/s probes waited behind replies, and reads failed after 18 s | While a probe is overdue, any reply of its server is progress |

## Windows

A stream of 1.25 MiB/s beside a restore of six files on the same client, simulated, longest read:

| Read-ahead | Longest read |
| --- | --- |
| No shared window | 349 ms |
| A window, one request per file in turn | 118 ms, and 247 ms after unrelated changes |
| Also a separate per-drive queue for small prefetches (removed) | 247 ms |
| A window with fair queueing by bytes | 15 ms |

The write window first followed the latency of whole stripes. On 28 drives of 2 MiB/s it stayed at one stripe per mount, with half of the
drives' time idle. It now follows the median piece, relative to its service time:

| 24 writers of 24 MiB on three mounts | Whole stripes | Median piece |
| --- | --- | --- |
| Alone (13 s at the limit) | 24 s | 16 s |
| With their read-back, beside the audit's workload (`slow_drives`) | 187 s | 121 s |
| Its longest `write`, and longest read of a closed file | 83 s, 9 s | 64 s, 27 s |

The mixed case was still about five times the time of its large files alone. [overload-causes.md](overload-causes.md) has the reasons.

The windows alone do not protect readers on a limited link. On 12 links of 10 MiB/s shaped by the kernel, the readers' p99 in ms:

| | Healthy | Checkpoint | Restore |
| --- | --- | --- | --- |
| The write window only | 26 | 553 | 1,270 |
| With the read-ahead window and network pacing | 33 | 62 | 674 |
| Also a stream's demand reads in the read-ahead class | 32 | 195 | 712 |

The goal of 3x is missed for the restore, and was met in one of two runs for the checkpoint. The cause was not found. The restore lasts
4 s, so its start, before any link rate is known, is a suspect.

## Open

- `ls -l` of a directory whose 384 files other mounts are writing recalls them one by one, and ended only with the writers, after 36 s.
- A read is charged its requested bytes, not the sources of its reconstruction.
