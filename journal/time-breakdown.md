# Where the main job's time goes

Release 0.5.2 (c7a5ed26), with the default codec, piece size and encryption.

**This is not full size.** No cluster was available, so all processes shared one virtual machine with 32 AMD EPYC cores and 128 GiB.
The largest valid job had the target's 240 servers, but each had **one drive in memory, throttled to 2.5 MiB/s**, instead of 24 at 3 GB/s.
The network was loopback. At full size the [projection](figures-before-0.5.md#projections-at-full-size) has the processors as the limit, which these runs cannot show.

```
scripts/build
journal/measure_time_breakdown.py build/release/bin/dcfs --servers 240 --drive-bandwidth 2560KiB --drive-size 4GiB \
    --bytes-per-server 64MiB --extra-lost-bytes 2000MiB --checkpoint-size 2GiB --load-speedup 2000 \
    --healthy-duration 10s --recovery-timeout 120s --seed 3
```

Readers take 20% of the drives' bandwidth from a dataset of 12 GiB. 32 writers save checkpoints of 2 GiB through 8 mounts. The lost server holds 2,072 MiB.
The figures are from run A, the only complete run of this size on a quiet host. [All runs](#all-runs) are below.

## Time and limit

| | Measured, s | Limit, s (calculated) | Ratio | How the limit is counted |
| --- | --- | --- | --- | --- |
| **From the loss to full redundancy** | **63.1** | **39.6** | **1.59** | The next two rows |
| Detection and grace period | 9.6 | 9.6 | | A setting: 10 s from the last heartbeat. The server was `down` after 1.6 s. |
| Rebuild | 53.5 | 30.0 | 1.78 | 5.5 x 2,072 MiB over 380 MiB/s. Clay reads 4.5 bytes and writes one for each lost byte. The survivors have 597.5 MiB/s, less the clients' mean traffic during the rebuild. |
| Checkpoint: healthy; through the loss; in the rebuild | 8.6; 11.9; 9.9 | 5.4 | 1.6; 2.2; 1.8 | 1.25 x 2,080 MiB over the 480 MiB/s that the readers leave |
| Restore: healthy; in the rebuild | 16.3; 17.6 | 4.3 | **3.8; 4.1** | 2,080 MiB over the same |

The benchmark's own limit ratio is 1.09, because it counts Reed-Solomon's 9 bytes. The rebuild read 4.67 bytes for each lost byte.

## Phases

A server has finished when its drive has moved its last byte of the phase. The shares are means over the 239 survivors, from the phase's start to the 90% mark.
**Disk and waiting add up to 100%**, apart from rounding. A server computes and sends at the same time, so those are percent of one core beside them.

| Phase | 50% finished, s | 90% | Last | Computing | Sending | Waiting for a core | Disk (this phase's own bytes) | Waiting for requests | Finished, waiting for other servers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Fill of 28 GiB, without throttles | 10.3 | 10.3 | 10.3 | 5.9% | 1.0% | 7.6% | Not throttled | | |
| Healthy checkpoint | 6.7 | 6.7 | 8.6 | 2.2% | 0.3% | 1.0% | 80% (61%) | 15% | 5% |
| Healthy restore | 14.1 | 15.1 | 16.2 | 1.1% | 0.2% | 0.4% | 43% (22%) | **51%** | 6% |
| Checkpoint through the loss | 5.8 | 6.9 | 11.8 | 3.1% | 0.3% | 3.2% | 78% (60%) | 11% | 10% |
| Detection and grace, during that checkpoint | 9.6 | 9.6 | 9.6 | 2.4% | 0.3% | 2.7% | 64%, for clients | 36%, for the timer | |
| **Rebuild**, as source or worker | **44.1** | **49.1** | **53.0** | 2.6% | 0.5% | 1.6% | 77% (40%) | 15% | 9% |
| Rebuild, as worker only | 41.1 | 48.2 | 53.0 | 2.6% | 0.5% | 1.6% | 78% (7%) | 12% | 10% |
| Checkpoint in the rebuild | 7.1 | 8.0 | 9.9 | 2.9% | 0.5% | 1.9% | 98% (52%) | 2% | 0% |
| Restore in the rebuild | 15.2 | 17.1 | 17.6 | 3.0% | 0.6% | 1.7% | 85% (20%) | 10% | 5% |

The rebuild used 8.2 of the 32 cores, clients included, and the fill 22.5. The rebuild's long tail is 4.4 s, but its drives begin to idle much earlier:

| Tenth of the rebuild | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Mean drive, % busy | 94 | 95 | 99 | 98 | 94 | 83 | 63 | 45 | 27 | 23 |
| The rebuild's part of that | 72 | 56 | 20 | 62 | 49 | 42 | 33 | 24 | 7 | 1 |
| Drives over 90% busy | 208 | 234 | 238 | 232 | 202 | 128 | 54 | 21 | 1 | 1 |
| Workers that have not finished | 239 | 239 | 237 | 237 | 236 | 234 | 224 | 179 | 95 | 21 |

## Single requests

| Request | Median, ms | p99, ms |
| --- | --- | --- |
| Random read of 1 MiB: healthy | 88 | 163 |
| During a healthy checkpoint; restore | 99; 93 | 214; 188 |
| During the checkpoint through the loss | 101 | 328 |
| During the rebuild: alone; with a checkpoint; with a restore | 91; 111; 101 | 185; 290; 238 |
| Buffered `write`, from the loss on | At most 0.1 | 700 to 1,000 |
| `fsync` and `close`, from the loss on | At most 0.1 | 5,000 to 10,000 |
| Metadata commit, from the loss on | 1 to 1.5 | 30 to 50 |

The longest read took 515 ms. The last three rows are buckets of the clients' histograms.

## Why the last ones were last

All drives have the same throttle, and no live server was declared `down`.

| Phase | Bytes of the last 24 servers over the mean | Their drives after the 90% mark | Busiest drive, over the whole phase | Cause |
| --- | --- | --- | --- | --- |
| Checkpoints | 1.14 to 1.21 | 59% to 96% busy | 97% to 99% busy | **More work.** A server gets 11 pieces on average, and the fullest 1.35 to 1.50 times as many. |
| Healthy restore | 1.00 | 34% | 71% | **Waiting for the clients' requests.** The mean drive is idle for 57% of the time. |
| Rebuild | 0.99; as workers 1.05 | 36%; 31% | **98%** | **Waiting for others:** a few source drives, which have more client reads |

## What stands in the way of the limit

1. **The rebuild ends when its busiest source drive does.** That drive was 98% busy throughout, while the mean fell to 23%. The rebuild's own bytes are even, at most 1.15 times
   the mean, but the readers' are not. In runs B and C, the two drives that were busiest in the last fifth had spent 38% to 49% of the whole rebuild on random reads, against a
   mean of 20% to 21%. In that fifth they were 76% to 94% busy, and the mean drive 26% to 28%. With the readers at 1%, **the ratio fell from 1.81 to 1.33**, and
   the drives stayed busy for eight tenths instead of six. A Clay repair needs all nine other pieces, so it cannot omit a busy drive. The small dataset, 64 pieces on a drive
   under a Zipf distribution, probably makes the reads more uneven than full drives would. That was not measured.
2. **A restore keeps too few reads in flight for drives this slow**, where a piece takes 0.4 s. It is the only phase beyond twice its limit in every run of this size, and
   neither drives nor cores are busy. With 128 streams instead of 32 it took 10.4 s instead of 15.7 s. Which limit of the client holds it back was not measured.
3. **A checkpoint ends when its fullest drive does.** That drive is at least 97% busy, so only a more even placement of the checkpoint's pieces can shorten it.

## All runs

The host was contended in most runs. Stolen cores are the steal time from the healthy phase to the end of the rebuild, or, with `*`, the host's figure for the whole run.
No run reported a wrong byte or a failed operation.

| Run | Stolen cores | Loss to full redundancy, s | Rebuild: 50%, 90%, end, s | Its limit, s | Ratio | Read p99: healthy, rebuild, ms | Valid |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A: `--seed 3` | 0.0* | 63.1 | 44.1, 49.1, 53.5 | 30.0 | 1.78 | 163, 185 | Yes |
| B: `--seed 2` | 7.5 | 62.0 | 43.1, 46.9, 52.4 | 29.5 | 1.78 | 160, 215 | Yes |
| C: `--seed 3` | 7.5 | 62.7 | 44.4, 49.5, 52.9 | 29.3 | 1.81 | 160, 223 | Yes |
| `--seed 2` | 4.2* | Not recorded | 49.0, 54.4, 59.0 | | | 181, **1,610** | **No** |
| `--seed 1` | 1.5* | 66.2 | Not recorded | | | | Stopped by a timeout of 280 s before the read-back; allocating the drives took 150 s |
| `--seed 1` | 19.9 | 64.3 | 50.6, 54.6, 59.7 | Unreliable | | 252, **780** | **No:** also a read of 9.6 s, and a checkpoint ratio of 2.25. It counted only 1,109 MiB as lost, which is unexplained. |
| C with `--writers 128` | 7.7 | 64.1 | 45.2, 50.1, 54.4 | 29.5 | 1.84 | 194, 204 | Yes |
| C with `--read-load 0.01` | 5.0 | 43.2 | 30.0, 32.1, 33.4 | 25.2 | 1.33 | 78, **147** | No, by design |
| 120 servers at 5 MiB/s | 6.2* | 57.5 | 43.1, 46.7, 47.6 | 27.8 | 1.71 | 236, **799** | **No** |
| The demo's 24 servers at 50 MiB/s: only `--load-speedup 4` | 1.3* | 27.8 | 17.9, 17.9, 18.1 | 15.3 | 1.18 | 22, 11 | Yes |

**240 servers of 24 drives did not finish.** With drives of 128 KiB/s, pieces of 128 KiB and reads of 32 KiB, on a quiet host, a healthy checkpoint of 1 GiB
took 77 s against a limit of 2.2 s. The run was stopped after 280 s, before redundancy returned. The cause was not examined.

## Method

| Figure | Source |
| --- | --- |
| Finish times | Each server's drive counters by traffic class, from `dcfs monitor` once a second. They are accurate to about 1 s. |
| Disk | Those bytes over the throttle's rate, which is the time that the throttle was busy. The counters omit the drive's journal. |
| Waiting | The rest of the drive's time, divided at the server's last byte of the phase. Servers do not export how long requests wait in their queues. |
| Computing, sending | `perf` samples of the server's threads, 29 a second on each core. Sending is the kernel's time in socket sends and receives. Encryption and the copies of the drives in memory count as computing. |
| Waiting for a core | The run queue time of the data thread, in `/proc/PID/task/TID/schedstat` |
