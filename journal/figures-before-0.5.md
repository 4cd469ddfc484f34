# Earlier figures

The docs of release 0.5.3 had these figures. [performance.md](../docs/user/performance.md) has the current ones.
Sections from "Libraries" on came from other pages, and the next two paragraphs do not apply to them.

Unless it says otherwise, each figure is the range of two runs on an idle virtual machine with 32 AMD EPYC cores (without AVX-512 or
GFNI), with drives in memory. Every benchmark verifies its bytes. Bold figures miss their goal.

The benchmarks use default settings, which encrypt file data. **Only the first section's figures are for those settings.** The others are for
[unencrypted file data](#cost-of-encryption), which the flag `--plain-text` of `dcfs bench` selects.

## Throughput with default settings

`fio` runs on 16 mounts, which share 20 cores with 24 servers. Ceph 16 is tuned and unencrypted. Each figure is one run of release 0.2.2.

| GB/s | dcfs | Tuned Ceph | Ratio of the medians | Goal |
| --- | --- | --- | --- | --- |
| Cold read, 16 streams | 4.88, 5.45, 5.36 | 3.29, 4.08, 4.08 | **1.3** | 3 |
| Write with `fsync`, 16 streams | 3.64, 3.61, 3.16 | 1.87, 2.48, 2.80 | **1.45** | 3 |
| One read stream | 2.29, 2.03, 2.02 | 0.51, 0.93, 0.66 | **3.1** | 4 |

One client was measured with `scripts/measure-client --file-mib 512 --drive-size 1536MiB`, beside 12 servers, in three runs that alternated with release 0.2.2.
Calls have 4 MiB. [The journal](one-client-throughput.md) has other sizes.

| | GB/s | Median over that of 0.2.2 | Goal |
| --- | --- | --- | --- |
| Mount, 8 readers | 4.9 to 5.3 | **3.1** | 4 |
| Mount, 8 writers | 3.5 to 3.7 | **2.7** | 3 |
| libdcfs, 8 readers | 7.4 to 7.9 | 4.4 | 4 |
| libdcfs, 8 writers | 3.3 to 3.7 | **2.8** | 3 |
| Mount, 1 reader | 1.8 to 2.3 | 1.5 | |

[A full-size server](#one-full-size-server) rebuilds **0.40 to 0.53** GB/s beside its reads on 10 or 16 cores, against a goal of 1.74 ([four short runs](idle-cores.md)).

## Losing a server

    scripts/measure-rebuild OUTPUT_DIRECTORY links-20 cores drives-20

The script runs named cases of `dcfs bench ride-through`. Readers run throughout, a server fails during a checkpoint, and another
checkpoint is saved and restored during the rebuild. The **limit ratio** is the rebuild time over the least that Reed-Solomon needs
in the bandwidth that clients leave. The default Clay code reads less, so its best ratio is 0.61. The limit counts three block
operations for the piece of a small file.

| Bottleneck | Goal | Links that the kernel limits | Cores | dcfs's drive throttle | Capped disks, 24 machines |
| --- | --- | --- | --- | --- | --- |
| Servers | | 24 at 50 MiB/s | 12, unthrottled | 24 at 50 MiB/s | 24 at 10 MiB/s |
| Lost data; reads | | 512 MiB; 20% | 3 GiB; 2 GiB/s | 512 MiB; 20% | 256 MiB; 20% |
| Runs | | 2 | 2 | 2 | 1 |
| Rebuild, s | | 4.5 to 4.9 | 7.1 to 12.9 | 4.6 to 4.7 | 12.8 |
| Limit ratio | 0.8 | **0.89 to 1.00** | | 0.71 to 0.72 | 0.80 |
| Healthy reader p99, ms | | 8.4 to 9.6 | 5.7 to 7.4 | 9.6 to 10.1 | 19.3 |
| p99 over that: rebuild | 1.5 | **1.52 to 1.60** | 1.49 to **1.56** | 1.11 to 1.12 | **1.52** |
| The same, healthy checkpoint | 3 | 1.4 to 1.7 | **4.8 to 5.0** | 1.9 to 2.3 | **4.0** |
| The same, healthy restore | 3 | 1.6 to 1.7 | **3.2 to 3.7** | 1.3 to 2.3 | **5.3** |
| Checkpoint time, rebuild over healthy | 2 | 1.12 to 1.18 | 1.16 to 1.35 | 1.12 to 1.13 | 0.97 |
| Longest read, s | 5 | 0.58 | 0.08 | 0.14 | 0.11 |

The last column is from separate machines with 256 KiB reads. [performance.md](#measurements-on-separate-machines)
has 60 to 240 machines with capped links. Only with the throttle is dcfs told a capacity.

Where cores are the limit, the rebuild [yields to the readers](../docs/design/rebuild.md#cores). [The journal](real-bottlenecks.md) has each run, with its steal time.

The script's further cases cover 50% reads, a second loss, a slow survivor, a lost drive, small files and 16 to 128 servers.
`scripts/plot_rebuild.py` plots their reports, and `scripts/compare-rebuild-with-ceph` gives Ceph the same load. They were last measured for
[release 0.1.0](figures-0.1.0.md).

## One full-size server

    dcfs bench full-server --task-stripes 64 --warm-up 3s --duration 6s --checkpoint-rate 2100000000
    dcfs bench full-server --task-stripes 64 --warm-up 3s --duration 3s --servers 16 --cores N --read-rate RATE

One unmodified server with 24 drives runs on its own cores, as a survivor of the target cluster. A synthetic manager, 238 servers and
2,000 clients use the other cores, over loopback TCP. The server rebuilds, supplies the others with as much as it fetches, and serves
open-loop 128 KiB reads. This machine has AVX-512 and GFNI. Ranges are three runs of the first command, and single figures
are one run of the second.

| Server cores | 1 | 2 | 4 | 10 | Goal for 10 |
| --- | --- | --- | --- | --- | --- |
| Client reads, GB/s | 0.17 | 0.33 | 0.66 | 1.67 | 1.67 |
| Rebuilt beside them, GB/s | 0.18 | 0.30 | 0.60 | **0.53 to 0.62** | 2.1 |
| Busy cores: healthy; rebuild | 0.2; 0.9 | 0.4; 1.7 | 0.7; 3.5 | 2.3 to 2.4; 6.3 to 6.9 | |
| Healthy reader p99, ms | 0.6 | 0.8 | 0.9 | 1.2 to 1.3 | |
| Its increase in the rebuild, ms | 1.9 | 1.5 | 0.9 | 0.7 to **1.2** | 1 |
| CPU-s per rebuilt GB, beyond the reads | 4.0 | 4.4 | 4.7 | **7.1 to 8.2** | 3.5 |
| The same with the device cores | 6.3 | 7.2 | 7.2 | 9.9 to 11.9 | |
| Rebuilt beside 2.1 GB/s of writes too, GB/s | | | | 0.37 to 0.52 | |
| Rebuilt without clients, GB/s | 0.28 | 0.47 | 0.73 | 1.27 | |
| Its CPU-s per GB; with the device cores | 3.4; 5.7 | 3.9; 6.3 | 5.0; 7.7 | 6.9; 10.3 | |
| Projected rebuild of 100 TB on 239 survivors, s | | | | **670 to 790** | 200 |

- **The bottleneck** is processor time. A byte costs twice as much on ten threads as on one, and the rebuild leaves a third of the cores
  idle to [keep the readers' latency](../docs/design/rebuild.md#cores).
- **Device cores** are io_uring's kernel workers, which copy the bytes of drives in memory. They run outside the server's cores. With
  `O_DIRECT` files on a disk they are idle, and the server needs the same 2.4 cores for the reads.
- Every read finds its checksums in the cache, unlike on full drives. Without that cache, the reads took 0.1 cores more.
  Loopback has no driver cost, but charges a sender for the receiver's TCP processing.

## Throughput and small files

```
taskset -c 0-19 dcfs bench throughput write read read-one random --file-size 1GiB --drive-size 1400MiB
taskset -c 0-19 scripts/compare-throughput-with-ceph CEPH_CLUSTER ceph
dcfs bench small-files --counts 400 --workloads create      # --mounts times any file system
```

24 servers and 16 mounts share 20 cores, and each workload starts on new mounts. CPU time is summed over the servers and the mounts.
For small files, eight processes have a mount each. Tuned Ceph (24 OSDs, `ceph-fuse` 16) ran **separately** on the same kind of machine,
with `fio` for small files, so the ratios are estimates.

| | dcfs | Tuned Ceph | Ratio | Goal |
| --- | --- | --- | --- | --- |
| Cold read, 16 streams, GB/s | 6.7 to 6.8 | 3.2 to 3.6 | **1.8 to 2.1** | 3 |
| The same, CPU-s/GB | **2.5** | 4.7 to 5.1 | | 1.0 |
| Checkpoint with `fsync`, 16 streams, GB/s | 4.6 to 4.7 | 2.6 to 2.7 | **1.7 to 1.8** | 3 |
| The same, CPU-s/GB | **3.6 to 3.8** | 6.6 to 6.9 | | 1.8 |
| One read stream, GB/s | 1.8 to 2.0 | 0.89 to 0.95 | **1.9 to 2.3** | 4 |
| Random 128 KiB reads, p50 ms | 0.7 to 0.8 | 2.0 | | |
| The same, p99 ms | 1.7 to 1.9 | 3.2 to 3.3 | **0.5 to 0.6** | 1/3 |
| Durable 4 KiB creates per second | 1,200 to 1,240 | 800 | **1.5 to 1.6** | 5 |
| Cold `stat` calls per second | 12,700 to 13,100 | 5,700 | **2.2 to 2.3** | 4 |
| Cold 4 KiB file reads per second | 4,600 | | | |

- **Streams** are limited by the cores. Drives in memory take the same io_uring path as flash, so the kernel copies each byte once more
  than it would for a device. One stream is a series of 1 MiB requests, which one thread copies in turn.
- **Small files** are limited by latency. A new file waits for two Raft rounds, one round of piece writes and about twenty FUSE
  requests, all in series. Every `close` is durable, which Ceph's is not. Use many processes, or [the library](../docs/user/library.md).

## Costs of coherence

These are from a busy machine ([method](kernel-cache.md)). [mount.md](../docs/design/mount.md) has the causes.

| Pattern on 8 mounts | Rate | Faster alternative |
| --- | --- | --- |
| All sample one file that is mapped read-write, numpy's default | About 30 samples per second each | Map it read-only: over 20,000 |
| All extend one shared file | 350 to 420 MiB/s | Set its size first: 760 to 1,690 |

`dcfs bench throughput read-same many-files shared-file` times restores and thousands of writers. The kernel lets no write to a file
proceed on a mount while another thread syncs it, and an `open` or `stat` of a file that other clients are writing waits for them to
commit. Servers keep a piece in memory for 2 s, so readers of one file can exceed the drives' bandwidth.

## Libraries

Ranges of six runs of `tests/benchmark/interface_benchmark.py`, with 24 servers on memory drives on one idle 32-core AMD EPYC.
Latencies are the median of each run.

| Operation | Mount | C | Python |
| --- | --- | --- | --- |
| Streaming read, CPU-s/GB with the servers | 1.3 to 1.7 | 0.9 to 1.1 | 0.9 to 1.1 |
| Streaming write, CPU-s/GB with the servers | 2.4 to 3.7 | 1.8 to 2.1 | 1.9 to 2.3 |
| One `O_DIRECT` read of 128 MiB, GB/s | 0.6 to 1.0 | 1.7 to 2.3 | 1.5 to 2.3 |
| Cached `stat`, µs | 63 to 180 | 11 to 101 | 13 to 27 |
| Open, read 4 KiB and close, µs | 523 to 748 | 264 to 463 | 275 to 723 |
| Random 4 KiB read, µs | 218 to 306 | 222 to 307 | 215 to 301 |
| The same in a batch of 200, µs each | No batches | 20 to 40 | 21 to 36 |
| Create a durable file of 4 KiB, ms | 2.6 to 3.8 | 1.9 to 2.7 | 2.1 to 2.7 |
| Append under `flock`, ms | 1.2 to 1.6 | 1.2 to 2.0 | 1.1 to 1.7 |
| `mkdir`, ms | 1.3 to 2.7 | 1.6 to 2.0 | 1.4 to 2.4 |
| Swap a symbolic link, ms | 1.4 to 2.2 | 1.5 to 1.8 | 1.3 to 1.8 |
| `getxattr`, ms | 0.5 to 0.7 | 0.5 to 0.7 | 0.5 to 0.6 |

## Cost of encryption

Metadata and control traffic are always encrypted. Encrypting file data, as the servers require by default, raises a rebuild's CPU time from 3.9 to 5.0 s per GB to 6.3 to 7.8.
Those are three runs of `dcfs bench full-server --cores 3 --drives 6 --servers 16 --read-rate 0` with and without `--plain-text`, on a busy Xeon with VAES.
A handshake takes its two sides about 1 ms of CPU time with a ticket, and 2.4 ms with certificates. [The journal](record-layer.md) has the profiles.

## Backup and recovery

A million empty files in two shards, on 12 servers that share one 32-core AMD EPYC machine, with stores in memory. Three
runs each of `journal/measure-recovery.sh build/release/bin/dcfs 0`. A recovery's time includes the 4 s wait.

| Command | Time | Peak memory of the command |
| --- | --- | --- |
| `backup` (101 MiB; 212 MiB if each file has a stripe) | 2.3 to 2.5 s | 35 MiB |
| `recover-quorum` of one shard | 12.1 to 12.4 s | 86 MiB |
| `restore` of everything | 13.3 to 13.5 s | 106 MiB |

- A backup's memory is constant. A recovery and `fsck` hold 8 bytes for each file and every directory's name, and a recovery also the group table.
- A backup reads one group at a time and fails if that group's server does. Run it again.
- Stripes written since the source's state cannot be turned back into files. Only metadata knows their file and offset.

## Many clients

```
dcfs bench clients --clients 20000 --writers 4096 --processes 32
```

The clients are complete, but share `--processes` threads, each of which runs four at a time. Latencies count from each client's scheduled start, so they include that queue.

These are single runs with 24 servers and `--processes 6`, on a 32-core machine that other work kept busy. The larger run has `--set metadata.shards=1`, so each client has one session.

| | Goal | 2,000 clients | 20,000 clients |
| --- | --- | --- | --- |
| Cores of the root shard's leader, with idle clients that have an open file | Under 0.3 | 0.12 | **0.39**, of which about 0.17 is its work as the relay of 833 clients |
| A create's median, over that without those clients | 1.5 | 1.1 | **3.9** |
| All are scheduled to start in one second: the last first byte | 10 s | 2.4 s | **40 s**, behind the queue of the six threads |
| A running reader's p99 meanwhile, over that before | 3 | **5.4** | 1.6 |
| The longest create when the leader is killed; elections | 5 s; 1 | 0.6 s; 1 | 3.3 s; 1 |
| A new process's first byte: median; longest | 50 ms | 19; 28 ms | 27; **57 ms** |
| Its private memory | 10 MiB | 1.9 MiB | 1.8 MiB |
| From the crash of 4,096 writers until all their files are read | 5 s | | 3.3 s |

No call failed. Neither 128,000 clients nor the map of 240 servers has been run.

## Measuring the shards

`shard_benchmark` offers a local cluster the metadata load of a checkpoint: 48,000 stripes a second from 2,048 sessions into
4,096 files of one directory, their garbage checks, and their deletion. It prints the cores that each leader uses.

```
dcfs cluster up --dir DIR --servers 48 --drive-size 256MiB --sparse-drives --set metadata.shards=8
shard_benchmark --dir DIR
```

Each row is one run on an idle machine with 32 cores, with six servers per shard and `--stripes-per-file` 180, or 30 in the last row.
The goal is half a core for each leader's process. No leader changed.

| Shards | Stripes per second | Writing: the directory's leader; the others | Deleting: the same | Deleted stripes per second |
| --- | --- | --- | --- | --- |
| 8 | 48,000 | **0.76**; **0.70** | 0.45; 0.36 | 81,000 |
| 16 | 48,000 | **0.52**; 0.43 | **0.51**; 0.33 | 109,000 |
| 8, each loaded like one of the 40 that 240 servers have | 9,600 | 0.32; 0.29 | 0.46; 0.31 | 41,000 |

Creating the 4,096 files takes a whole core of the directory's leader for about a second.

## Measurements on one machine

**These figures precede release 0.4.0, and are for [unencrypted file data](#cost-of-encryption).**

```
scripts/measure-rebuild OUTPUT_DIRECTORY large-120 large-240x24 large-1000

cmake --build build/release --target dcfs manager_benchmark
dcfs cluster up --dir DIR --servers 5 --drives 1 --drive-size 64MiB --set metadata.shards=1 --set rebuild.grace_period=10s
build/release/bin/manager_benchmark --dir DIR --task-ms 300
```

The `large-*` cases run [the main job](#losing-a-server) under dcfs's throttles, and need 32 cores and up to 128 GiB of memory. A rebuild
reads only the lost server's groups, so they fill those with `--extra-lost-bytes` and turn rebalancing off. `large-1000` uses
Reed-Solomon and a `down_timeout` of 4 s, and reserves two cores for the manager.

In `manager_benchmark`, five real servers run the manager. 240 modelled servers of 24 drives change 670,000 slots a second in 580,000
groups, and 2,000 modelled clients write. Then a server is lost. It needs 15 GiB of memory and five cores.

These are from an otherwise idle virtual machine with 32 cores. No run had a wrong byte, a failed operation or a false `down`. Bold
figures miss their goal.

| Case | Runs | Limit ratio (goal 1.5) | Busiest survivor (1.3) | Reader p99 ratio (1.5) | Checkpoint ratio (2) |
| --- | --- | --- | --- | --- | --- |
| `large-120` | 2 | 0.81 to 0.84 | 1.08 to 1.12 | 1.21 to 1.25 | 1.08 to 1.19 |
| `large-240x24` | 3 | 0.78 to 0.82 | 1.05 to 1.06 | 1.21 to 1.27 | 1.02 to 1.16 |
| `large-1000` | 3 | 1.42 to 1.50 | 1.13 to 1.15 | **1.92 to 2.82** | 0.97 to 1.37 |

The slow reads of `large-1000` are in the first seconds of the rebuild, when its workers open their connections.

In one run of `manager_benchmark`, the leader's process used 0.42 cores while healthy and **0.60** during the rebuild, against a goal
of 0.5. There was no election, and the status had exact counts 3.4 s after the loss.

## Measurements on separate machines

```
dcfs bench ride-through --mounts MOUNT_0,MOUNT_1 --config client.toml --external-fault --client-count 16 --client-index INDEX \
    --servers 120 --drive-bandwidth 0 --network-bandwidth 5MiB --bytes-per-server 2304MiB --read-size 256KiB --writers 8 \
    --checkpoint-size 2047MiB --grace-period 60s --writer-processes 256 --start-file start
```

This is one valid run of release 0.4.0 with default settings. The last two flags exist only in the benchmark of commit `b7e08263`.

Each of the 120 servers is a virtual machine with two cores and one drive, whose link is capped at 42 Mbit/s while the readers run. Only the benchmark is told
that capacity. Each of 16 client machines has two mounts, whose readers use 20% of the bandwidth in all, and 256 libdcfs processes, which each save and restore 512 KiB.
A server is cut off and loses power. Traffic passes through tunnels that use the machines' cores, and their processors can differ by a factor of two.

| 120 servers, 4,096 writer processes; bold figures miss their goal | Measured | Goal |
| --- | --- | --- |
| Rebuild of 2.37 GiB, without the grace period | 102 s | |
| Limit ratio | **2.38** | 1.0 |
| Reader p99, rebuild over healthy (110 ms) | 1.40 | 1.5 |
| Reader p99 over healthy: healthy checkpoint; healthy restore | **8.7; 18.5** | 3 |
| Checkpoint time, rebuild over healthy (12.9 s) | 1.25 | 2 |
| Busiest survivor over the mean | 1.24 | 2 |
| Longest read | 3.8 s | 5 s |
| Wrong bytes; failed operations; false `down` | 0; 0; 0 | 0 |

Two more servers then failed at once, and all 218 GiB read back correctly.

**240 servers have not been run with these settings.** So the goal that twice the servers rebuild 1.8 times as fast is unconfirmed. Earlier unencrypted runs
with a loss of 512 MiB missed it, with **1.50** from 60 to 120 servers and **1.25** from 120 to 240. [The journal](many-writers.md) has them, and this rebuild's timeline.

## Growth

Measured before release 0.4.0, on real processes with `dcfs bench growth` and unencrypted file data: from 12 to 18 servers, the copy moved 0.98 to 0.99 times the minimum,
and the readers' p99 was 0.8 to 1.1 times that before. Doubling 12 servers added two shards and gave all five Raft groups
leaders on different servers within 11 s. The following use the production manager with modelled servers
(`unit_manager_test`). [journal/growth.md](growth.md) has the runs.

| Scenario | Fill over the mean | Busiest survivor of a rebuild (goal 1.3) |
| --- | --- | --- |
| 12 to 96 servers at once, moving 1.001 times the minimum | 0.98 to 1.01 | 1.26 |
| 12 to 96 in four steps, with writes between | 0.98 to 1.02 | 1.09 |
| 50 losses and replacements among 48 servers | 0.98 to 1.00 | 1.03 |
| Drives of a quarter, one and two times the size | 0.98 to 1.02 | |

## Metadata

Measured **before release 0.4.0** and its [relays](../docs/design/network.md#relays), with `dcfs bench metadata`, which runs many library clients in one process and checks every answer. The files are empty.
The first table is from an idle 32-core machine. For the second, other work kept it busy, so those rates are lower bounds.

```
dcfs bench metadata --files 80000 --writers 2048 --threads 8 --set metadata.shards=1     # and 4
dcfs bench metadata --sessions 2000 --threads 8 --connect-concurrency 250 --writers 4096 --directories 1 --files 20480 --set metadata.shards=1
dcfs bench metadata --cluster-dir DIR --files 10000000 --sessions 8          # a running cluster with metadata.shards=2
```

| | 1 shard | 4 shards | Ratio |
| --- | --- | --- | --- |
| Creates/s, three alternating runs on 24 servers | 18,852; 17,570; 20,690 | 47,445; 46,197; 44,640 | **2.5** (medians) |
| CPU seconds of the busiest server in those runs | 4.5; 4.8; 4.2 | 1.7; 1.7; 1.7 | 2.7 |
| Cold lookups/s in those runs | 43,235; 61,891; 67,879 | 244,653; 248,429; 258,025 | 4.0 |

Lookups meet the goal of 3x, and creates miss it. A shard is limited by its leader's one thread. With four shards, the busiest
server does more than a quarter of the work, probably because that thread also runs replicas of other shards.

| Case | Result |
| --- | --- |
| 10.06 million files on 2 shards, created in two runs, on a disk | 7,100 creates/s in the last 3.5 million, the slowest in 1.2 s. A replica takes 270 MiB of disk. Peak RSS is 335 to 470 MiB per server, with a block cache of 256 MiB. |
| Replacing a replica of 3.4 million files under that load | 51 s. Creates continued at 7,000 to 8,500/s. |
| Listing a directory through a new mount, on memory drives | 100,000 entries in 0.8 s, a million in 3.6 s. |
| Starting 2,000 clients in the same instant, on 12 servers | 2.0 s. The leader has 2,091 descriptors. |
| Those 2,000 sessions, until they close for being idle | The leader uses 0.43 cores and 111 MiB. |
| 4,096 writers of those sessions in one directory, on which all hold leases | 6,480 creates/s, the slowest in 1.5 s, no error and no new connection. |

## Projections at full size

**These are projections, not measurements.** `dcfs simulate` runs the production placement and rebuild planner, and
moves each task's bytes through modelled drives, network interfaces, data threads and the manager. It takes a few minutes for each code. Its flags
change the figures that it assumes:

- 240 servers of 24 drives, each 6.4 TB and 3 GB/s, with 25 GB/s of network each way, hold 20 PB in 2.4 billion stripes.
- Clients read 400 GB/s, and save a 12 TB checkpoint in the first 30 s of each rebuild. The grace period is 60 s.
- The rebuild gets all remaining bandwidth, and fills the data threads to 79%. Latency and the switches cost nothing.
- A rebuilt GB costs 10.5 CPU-s with Clay, and a read GB 1.65. These and the 79% are [measured on ten threads](#one-full-size-server), with encryption.

**The command's default costs are those of unencrypted file data**, with which one server takes 864 s. The tables use the encrypted ones:

```
dcfs simulate --code 8+2 --data-thread-utilization 0.79 --server-read-cost 1.65 \
    --rebuild-read-cost 0.84 --rebuild-decode-cost 1.21 --rebuild-store-cost 1.27
```

| 8+2 with Clay: servers x drives; `--data-threads` | 240 x 24; 10 | 240 x 24; 24 | 480 x 12; 10 | Goal |
| --- | --- | --- | --- | --- |
| One drive, from its loss to full redundancy | 58 s | 17 s | 25 s | |
| One server: 104 TB, or 52 TB of 480 | **990 s** | **355 s** | 244 s | 300 s |
| Two servers at once | 1,918 s | 628 s | 416 s | |
| Time without a spare piece, after two servers | **126 s** | 40 s | 25 s | 60 s |
| Saving 12 TB into one directory, at the unencrypted write cost; restoring it | 11 s; 16 s | 5 s; 5 s | 4 s; 6 s | 30 s |

The data threads limit every rebuild here. The middle column assumes that 24 threads are as efficient as 10, which is optimistic: 16 threads
rebuilt barely more than 10. No run had more than 2.1 GB/s of writes per server, which saves the checkpoint in 30 s. Where drives or links were
the limit, real clusters of 60 to 240 servers took 1.4 to 2.8 times as long as the model, in unencrypted rebuilds of under a minute
([journal/projection.md](projection.md)).

| Manager, at 576,000 groups | CPU time | Longest single call |
| --- | --- | --- |
| Building the first table | 7 s | 0.05 s |
| A new leader takes in all slot reports | 10 s | 0.04 s |
| Rebuilding one server in 990 s | 20 s | 0.11 s |
| An idle minute | 1.3 s | 0.03 s |

With the model it holds 0.7 GiB. These figures are measured in the production controller, without Raft, its store and the network.

| Yearly probability of losing some stripe at 8+2 | 240 x 24; 10 | 240 x 24; 24 | 480 x 12; 10 |
| --- | --- | --- | --- |
| Independent failures | 1.6e-5 | 5.1e-6 | 3.6e-6 |
| Each lost server takes another with it with probability 1% | 1.6e-3 | 1.5e-3 | 2.5e-3 |

This assumes that 1% of the drives and 5% of the servers are lost for good each year, and that one bit in 10^17 is
unreadable. The second row is proportional to the square of the correlation at 8+2, and to its cube at 8+3. That figure is
a guess, and once a rebuild takes minutes, it matters far more than the rebuild time does.

### Client throughput

**This is a projection too.** `dcfs simulate --clients-only` divides the demand by each resource, with even placement and no
queueing. 2,000 clients read 400 GB/s while 4,096 writers save 12 TB and restore it. The goals are 30 s each, and 60 s during a
rebuild, which keeps its guaranteed 5% of the data threads.

| Default cost, measured without encryption or [relays](../docs/design/network.md#relays) | Read | Write |
| --- | --- | --- |
| Servers, CPU-s/GB | 1.4 | 1.1 |
| A mount, CPU-s/GB: the total of `dcfs bench throughput` less the servers | 1.0 | 2.1 |
| A shard's leader, for each stripe | 12 µs | 85 µs |
| A shard's leader, for each file; for each session and second | 180 µs; 135 µs | The same |
| The manager's leader, for each client and second; for each rebuild task | 275 µs; 275 µs | The same |
