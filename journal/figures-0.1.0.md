# Figures of release 0.1.0

The performance page of commit `3edd1cc`. Its memory drives bypassed io_uring, and the bottleneck of its rebuilds was its own throttle.

## The reference run

    scripts/measure-rebuild OUTPUT_DIRECTORY reference
    scripts/plot_rebuild.py timeline journal/images/rebuild-timeline.svg OUTPUT_DIRECTORY/reference.json

24 servers each hold 2 GiB on a drive of 50 MiB/s, readers use 20% of that, and the grace period is 10 s. These are two runs with default
settings on an idle virtual machine with 32 AMD EPYC cores. Both were valid. The plot is of the second.

| Figure | Goal | Runs |
| --- | --- | --- |
| Exposure time, s | | 27.6; 27.3 |
| Rebuild, s | | 18.0; 17.6 |
| Limit ratio, as defined below | 1.2 | 0.68; 0.66 |
| Reader p99, ms: healthy | | 9.9; 9.9 |
| The same, server down and no rebuild | | 9.4; 9.7 |
| The same, rebuild | | 10.6; 10.9 |
| Rebuild over healthy: p99 | 1.5 | 1.07; 1.11 |
| The same, p99.9 | 3 | 1.13; 1.15 |
| Longest read, s | 1 | 0.05; 0.47 |
| Busiest survivor over the mean | 1.2 | 1.01; 1.01 |
| Checkpoint time, rebuild over healthy | 1.3 | 1.17; 1.17 |
| Reader p99, checkpoint over healthy | 2 | 1.75; **2.6** |

![Reader latency and stripes at risk during one rebuild](images/rebuild-timeline.svg)

## Other loads and bottlenecks

    scripts/measure-rebuild OUTPUT_DIRECTORY drives-20 drives-50 network-20 network-50

The script runs named cases of `dcfs bench ride-through`. In these, 24 servers hold 512 MiB each, their drives or their network
links have 50 MiB/s, and readers use 20% or 50% of that. The **limit ratio** is the rebuild time over the least that
Reed-Solomon needs in the bandwidth that clients leave. The default Clay code reads less, so its best ratio is 0.61.

Unless it says otherwise, each figure in this and the next three sections is one run on an otherwise idle virtual machine with
32 AMD EPYC cores, at most two clusters at a time. No run had a wrong byte or a failed operation. Misses are bold.

| Figure | Goal | `drives-20`, two runs | `drives-50` | `network-20` | `network-50` |
| --- | --- | --- | --- | --- | --- |
| Exposure time less the grace period, s | | 4.6; 4.8 | 8.2 | 3.6 | 5.9 |
| Limit ratio | 1.2, or 1.25 for the network | 0.70; 0.75 | 0.80 | 0.70 | 0.71 |
| Reader p99, ms: healthy | | 9.7; 9.7 | 16.5 | 9.7 | 16.1 |
| The same, server down and no rebuild | | 9.8; 10.3 | 15.8 | 9.7 | 16.2 |
| The same, rebuild | | 11.4; 12.7 | 21.6 | 13.0 | 21.1 |
| Rebuild over healthy: p99 | 1.5 | 1.17; 1.32 | 1.31 | 1.34 | 1.32 |
| Checkpoint time, rebuild over healthy | 1.3 | 1.27; 1.20 | **1.39** | 1.10 | 1.14 |
| Reader p99, checkpoint over healthy | 2 | **2.4; 2.6** | **2.2** | **3.1** | **2.2** |

The runs differ from the defaults in their use of [huge pages](rebuild-speed.md#where-the-readers-p99-came-from), which
mounts have and servers do not. At 20%, no process had them, the healthy phase lasted 5 s, and the final read-back was skipped. At
50%, all had them. With huge pages in all processes, three runs of `drives-20` had p99 ratios of 1.33, **1.58** and **2.12**,
checkpoint time ratios of 1.25, **1.40** and **1.48**, and checkpoint p99 ratios of 1.7, 2.0 and **3.4**. One of `network-20` had
**2.07**, **1.52** and **3.2**.

With huge pages in all processes, the four cases also gave these ranges:

| Figure | Goal | Range |
| --- | --- | --- |
| Rebuild over healthy: p99.9 | 3 | 1.4 to 2.8 |
| Longest read, s | 1 | 0.06 to 0.13 |
| Busiest survivor over the mean | 1.2 | 1.03 to 1.06 |

- **The p99 needs idle cores.** With the defaults, at a load average of 40 to 92 from other work, seven runs had p99 ratios of
  1.28, 1.41, 1.47, **1.51**, **1.56**, **1.65** and **2.01**. Their limit ratios were 0.77 to 0.95.
- **During a checkpoint** the drives' own p99 is 7 to 8 ms. The rest arises in the mounts and the servers' threads, while 32 writers
  fill their buffers at the speed of memory.

## Other rebuilds

These are further cases of the script, with readers at 20%. They ran two at a time, with huge pages in all processes.

| Case | Result | Goal |
| --- | --- | --- |
| `second-loss`, 1 s into the rebuild | 2.4 s without a spare piece; longest read 0.08 s; p99 ratio **1.93** | 1.5 x 1.6 s + 1 s; 1 s; 1.5 |
| `slow-survivor`, with a tenth of the bandwidth | Limit ratio 0.92; p99 ratio **1.57** | 1.2; 1.5 |
| `small-files`, 20,000 beside the large ones | Limit ratio 0.80; p99 ratio 1.07 | 1.2; 1.5 |
| `lost-drive`, one of 48 at 25 MiB/s | No grace period. Limit ratio 1.03, with the detection; p99 ratio 1.09 | 1.2; 1.5 |
| The same, busiest survivor over the mean | **1.21** per server, **1.27** per drive | 1.2 |
| `saturated`: readers ask for 150%, and 32 MiB are lost | 16.2 s | 20 x the unloaded limit of 1.0 s |

A gentle rebuild is guaranteed 5% of each drive and network link, so it takes at most about 20 times its unloaded time. An
urgent one is guaranteed 50%. The limit counts three block operations for the piece of a small file.

## Rebuild time and cluster size

    scripts/measure-rebuild OUTPUT_DIRECTORY servers-16 servers-32 servers-64 servers-128
    scripts/plot_rebuild.py scaling journal/images/rebuild-scaling.svg OUTPUT_DIRECTORY/servers-*.json

So that 128 servers fit on one machine, the drives have 1 MiB/s and the pieces 32 KiB, with Reed-Solomon.

| Servers | 16 | 32 | 64 | 128 |
| --- | --- | --- | --- | --- |
| Rebuild of 48 MiB, s | 43.0 | 21.6 | 10.3 | 5.6 |
| Limit, s | 37.1 | 17.8 | 8.5 | 4.3 |
| Speedup (goal 1.8) | | 1.99 | 2.09 | 1.85 |

![Rebuild time against the number of servers](images/rebuild-scaling.svg)

These runs do not meet the p99 condition: their rebuild p99 is about 90 ms, 2 to 7 times the healthy one. The smallest slice, 16 KiB,
takes 16 ms on such a drive.

## Processor cost of a rebuild

    scripts/measure-rebuild OUTPUT_DIRECTORY unthrottled unthrottled+rs

| Codec | Pieces of 1 MiB per second | CPU-s per rebuilt GB | Floor | Cores for 14 GB/s each way (projection) |
| --- | --- | --- | --- | --- |
| Clay | 1,137 | 16.6 | 3.5 | **52** |
| Reed-Solomon | 908 | 23.0 | 5.7 | **40** |

The floor is 0.64 CPU-s per transferred GB (read and send 0.47, checksum 0.07, decoding 0.10), plus 0.6 to store the result.
The goal of 12 cores is missed. In a [profile](rebuild-speed.md#processor-cost), the tmpfs drives took 31%, TCP 19%, the
control plane 15%, and decoding and checksums 6%. A server decodes on up to 8 threads, but moves all pieces on one, so it cannot
use that many cores.

## Rebuild compared with Ceph

    SERVER_MIB=256 scripts/compare-rebuild-with-ceph CEPH_CLUSTER OUTPUT_DIRECTORY

Both get the reference load and a killed server. Ceph 16 is tuned, with its default recovery settings, and its throttle allows
50 MiB/s in each direction. Rebuild time excludes the grace period. This is one run of each, at a **load average of 37 to 56**.

| System | Rebuild, s | Healthy p99, ms | Rebuild p99, ms | p99 from the loss on, ms |
| --- | --- | --- | --- | --- |
| Ceph | 11.5 | 61 | 755 | 2,272 |
| dcfs | 2.6 | 13 | 22 | 24 |
| Ratio (goal) | 0.23 (0.6) | | 34x lower (10x) | 96x lower |

Ceph needs more CPU, so the load hurts it more. On a quiet machine and with a similar read load, it rebuilt
0.9 GB in 20 s, with a p99 of 23 ms before and 1,576 ms during the rebuild.

## Streams, checkpoints and random reads

```
taskset -c 0-19 dcfs bench throughput write read read-one random --file-size 1GiB --drive-size 1400MiB
taskset -c 0-19 scripts/compare-throughput-with-ceph CEPH_CLUSTER ceph      # --mounts times any file system
```

24 servers on memory drives and 16 mounts share 20 cores of an idle AMD EPYC (family 25, without AVX-512 or GFNI). Each workload
starts on new mounts and verifies every byte. CPU time is summed over the servers and the mount daemons. Three runs of dcfs
alternated with two of tuned Ceph (24 OSDs, `ceph-fuse` 16).

| | dcfs | Tuned Ceph | Ratio | Goal |
| --- | --- | --- | --- | --- |
| Cold read, 16 streams, GB/s | 10.2 to 10.4 | 3.2 to 3.6 | 2.85 to 3.2 | 3, borderline |
| The same, CPU-s/GB | 1.47 | 4.7 to 5.1 | | 1.0, **missed** |
| Checkpoint with `fsync`, 16 streams, GB/s | 5.5 to 6.0 | 2.6 to 2.7 | 2.0 to 2.3 | 3, **missed** |
| The same, CPU-s/GB | 2.8 to 2.9 | 6.6 to 6.9 | | 1.8, **missed** |
| One read stream, GB/s | 2.0 to 2.2 | 0.89 to 0.95 | 2.1 to 2.5 | 4, **missed** |
| Random 128 KiB reads, p50 ms | 0.70 to 0.73 | 2.0 | | |
| The same, p99 ms | 2.0 to 3.0 | 3.2 to 3.3 | 0.6 to 0.9 | 1/3, **missed** |

The last three rows are of a build whose mounts polled for 600 µs after a large request. They now poll for 50 µs, which lowered the
median by about an eighth [on another machine](throughput.md), and changed neither the p99 nor the single stream measurably.

- **Reads** copy each byte twice, out of the socket and into the application, and the cores are the limit.
- **Writes** copy each byte three times: out of the application, out of the socket, and into the memory drive. Coding and checksums
  cost about as much as the copies on a processor without AVX-512, and half as much with it.
- **One stream** is a series of 1 MiB requests, which one thread copies in turn.
- A server has one data thread, however many drives it has.

These ran once each on the same machine, the first three with `--streams 4 --file-size 1GiB`:

| Workload | Result | Goal |
| --- | --- | --- |
| `mmap` against `read-one` | 1.64 against 2.27 GB/s | Within 2x, met on a mount by root |
| `one-descriptor` against `eight-descriptors` | 2.89 against 2.96 GB/s | Equal, met |
| `random-unaligned --read-size 64KiB`; `random` | 1.03x; 1.00x the bytes fetched | 1.15x, met |
| `--dir /tmp`, one virtual disk for all drives, files of 256 MiB | Writes 1.50 GB/s, reads 1.95, one stream 1.60, random p99 2.3 ms | |

## Thousands of writers, and restores

```
dcfs bench throughput read read-same many-files shared-file --drive-bandwidth 50MiB
dcfs bench throughput read many-files shared-file --drive-bandwidth 25MiB --file-size 128MiB --memory-limit 64MiB
```

24 servers with one throttled drive each, and 16 mounts, on an idle 32-core AMD EPYC. 4,096 threads each open a file, write 1 MiB
(512 KiB in the second command) in calls of 256 KiB, and sync. Rates are shares of the drives' limit, and the goal is 85%. No run had
an error or a wrong byte.

| Workload | `memory_limit` | Runs | Share | Longest `write`, s | Peak RSS of a mount, MiB |
| --- | --- | --- | --- | --- | --- |
| A file for each writer | 1 GiB | 3 | 86 to 88% | 0.8 to 1.2 | 115 to 139 |
| | 64 MiB | 1 | 87% | 0.6 | 75 |
| One shared file | 1 GiB | 3 | **82 to 83%** | 1.2 to 1.5 | 119 to 131 |
| | 64 MiB | 1 | **82%** | 2.0 | 83 |
| Cold restore, a file for each mount | 1 GiB | 2 | 90 to 91% | | 91 to 95 |
| | 64 MiB | 1 | 91% | | 47 |
| Cold restore, all mounts read one file | 1 GiB | 1 | 356% | | 95 |

Misses are bold. Sixteen plain streams write at 88 to 92%. The writers of a shared file also cost the shard's leader about 0.8 ms each
for their leases, and the kernel lets no write to a file proceed on a mount while another thread syncs it. An `open` or `stat` of a
file that other clients are writing waits for them to commit. Readers of one file exceed the limit because servers keep its
pieces in memory for 2 s; the drives supply 13% of the bytes.

Through the Python package, on a busy machine, 1,024 threads in 16 processes wrote unaligned parts of 3 MiB at 78% of the limit into one
file, and at 77% into a file each.

## Small files

```
dcfs bench small-files --counts 400
dcfs bench small-files --mounts M0,M1,M2,M3,M4,M5,M6,M7 --counts 400     # any file system
```

Eight processes each have a mount, and other mounts verify the results. The dcfs figures are ranges of three runs with 24 servers on
memory drives, on the same idle machine. Tuned Ceph's are from **separate** runs with `fio` on 20 cores. The last column is from
alternating runs of both systems with this benchmark, on a saturated machine that slowed Ceph to a third to a tenth.

| Per second | dcfs | Tuned Ceph | Ratio | Goal | Ratio side by side, loaded |
| --- | --- | --- | --- | --- | --- |
| Durable 4 KiB creates | 1,618 to 1,653 | 800 | 2.0 | 5, **missed** | 2.2 |
| Cold `stat` | 14,400 to 15,800 | 5,700 | 2.5 to 2.8 | 4, **missed** | 13.8 |
| Cold 4 KiB file reads | 4,400 to 4,600 | | | | 3.2 |
| Creates in one shared directory | 1,790 to 1,970 | | | | |

| Files/s, one process, `/usr/include/linux` | `cp -a` | `tar x` | `git clone` | `diff -r`, cold | `rm -r` |
| --- | --- | --- | --- | --- | --- |
| Three runs | 286 to 303 | 260 to 266 | 244 to 280 | 596 to 650 | 584 to 617 |

The limit is latency. A new file waits for two Raft rounds of about 1 ms each, one round of piece writes and about twenty FUSE
requests, all in series. Every `close` is durable, which Ceph's is not. A removal waits for one round. For many small files, use many
processes, or [the library](../docs/user/library.md).

Cost at ten times the size, in single runs on a busy machine:

| Per second | Size | At that size | At ten times the size |
| --- | --- | --- | --- |
| 4 KiB appends, then `fsync` | 16,000 | 36,000 | 46,000 |
| Random 4 KiB overwrites, then `fsync`, two runs | 16,000 | 49,000; 27,000 | 21,000; 23,000 |
| Entries listed through a mount | 100,000 | 128,000 | 279,000 |
| Checkpoint files deleted by one process | 800 | 419 | 261 |

The overwrites took 10 times the processor time in the mounts and 12 times in the shards. The machine's load varied, and whether it
explains the slower deletion is not established.
