# The main job on large clusters, at 3edd1cc

These runs precede the [budget for slot reports](manager-load.md). [large-clusters.md](large-clusters.md) has their bottlenecks.

## On one machine

```
dcfs bench ride-through --servers 240 --drives 24 --drive-size 256MiB --drive-bandwidth 0 --network-bandwidth 512KiB \
  --load-speedup 2000 --bytes-per-server 96MiB --checkpoint-size 96MiB --read-size 32KiB --mount-count 4 \
  --healthy-duration 8s --set layout.piece_size=32KiB --set layout.cell_size=32KiB
dcfs bench ride-through --servers 1000 --drive-size 1GiB --drive-bandwidth 64KiB --load-speedup 2000 --mount-count 4 \
  --healthy-duration 8s --set metadata.shards=8 --set layout.piece_size=16KiB --set layout.cell_size=16KiB \
  --bytes-per-server 6MiB --checkpoint-size 8MiB --read-size 8KiB      # and 16MiB, 32MiB, 16KiB
```

`--load-speedup` lifts the throttles while the dataset is written and read back. Pieces this small use Reed-Solomon.
The next two tables are from an otherwise idle virtual machine with 32 AMD EPYC cores. Bold figures miss their goal.

| 240 servers of 24 drives, limited by the network | `--seed 1` | `--seed 2` | Goal |
| --- | --- | --- | --- |
| Rebuild of about 3,100 pieces, against a limit of 8.6 s | 18.3 s | 16.8 s | |
| Limit ratio | **2.12** | **1.95** | 1.5 |
| Busiest survivor over the mean | **1.31** | 1.22 | 1.3 |
| Busiest drive over the mean, at four reads for each drive | 4.0 | 3.9 | |
| Reader p99: healthy, during the rebuild | 161 ms, 203 ms | 157 ms, 196 ms | 1.5 times |
| Checkpoint: healthy, during the rebuild | 1.7 s, 1.9 s | 1.7 s, 1.9 s | 2 times |
| Live servers declared `down`; wrong bytes; failed operations | 0; 0; 0 | 0; 0; 0 | 0 |
| Start-up, with 37,000 groups | 4.6 s | 4.8 s | 60 s |

| 1,000 servers of one drive, limited by the drives | 6 MiB for each server | 16 MiB for each server | Goal |
| --- | --- | --- | --- |
| Rebuild | 516 pieces in 19.5 s, against a limit of 1.5 s | **231 of 1,173 pieces after 34 s**; the run then reached its timeout | |
| Limit ratio | **13.2** | | 1.5 |
| Busiest survivor over the mean | **6.2** | | 1.3 |
| Reader p99: healthy, during the rebuild | 364 ms, **592 ms** | | 1.5 times |
| Checkpoint: healthy, during the rebuild | 2.1 s, 4.0 s | | 2 times |
| Live servers declared `down`; wrong bytes; failed operations | 0; 0; 0 | 0; 0; 0 | 0 |
| Read back after two more losses | Everything | Not reached | |
| Start-up, with 26,000 groups and 8 shards | 12.5 s | 16.9 s | 60 s |

The 1,000 servers logged at debug level. With so little data a lost server is in about 260 groups, so these runs show that the
job can complete, but not the balance of a full cluster. In the slow run a rebalancing was under way when the server was lost,
and the virtual machine's host was contended. [The journal](large-clusters.md#the-slow-rebuild-on-1000-servers) has the evidence.

The following are from the busy machine, with `dcfs cluster up --dir DIR --drive-size 4GiB` for the idle clusters.

| Case | Measured | Goal |
| --- | --- | --- |
| Start-up of 240 x 24 with the target's 576,000 groups | 29 s. The median server then has 74 MiB of private memory, and the largest 359 MiB. | 60 s |
| Start-up of 1,000 servers with 100,000 groups and 64 shards | 49 s | 60 s |
| The median idle server of those 1,000 | 0.21% of a core; 19 MiB of private memory. Its RSS is 44 MiB with the code that all servers share. | 0.5%; 32 MiB |
| Writing 12.5 GiB to 1,000 servers with the processor saturated | No error and no false `down`, through two changes of the manager's leader | None |

One drive with 4 million pieces (`drive_benchmark index PATH`, on tmpfs) loads in 2.2 s, and its index takes 184 MiB. The goals are 200 MiB and 5 s.

## On separate machines

Each virtual machine had one core and ran one server, with a drive file throttled to 2 MiB/s. A sixth to a quarter of
them also ran two mounts and a share of the load. A TCP stream between two machines moved 36 to 130 MB/s, through a
tunnel that used the same core, and their processors differed by up to a factor of two. So the drives were the limit.

```
dcfs bench ride-through --mounts A,B --config client.toml --external-fault --client-count 30 --client-index INDEX \
  --servers 120 --drive-bandwidth 2MiB --bytes-per-server 256MiB --read-size 256KiB --checkpoint-size 240MiB
```

The clients meet in the file system, and the one with index 0 reports. With `--external-fault` it prints when to fail a
server, and when to fail two more before the read-back. `--start-delay` leaves time to lower the throttles with `SIGHUP`.

![Rebuild time against the number of machines](images/rebuild-machines.svg)

| Machines | Fault | Lost | Rebuild | Limit | Ratio | Busiest survivor | Reader p99: healthy, rebuild |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30, Reed-Solomon | Power loss | 258 MiB | 70.6 s | 61.4 s | 1.15 | 1.04 | 52 ms, 76 ms |
| 60 | Power loss | 262 MiB | 24.9 s | 28.8 s | 0.86 | 1.06 | 66 ms, **111 ms** |
| 120 | Power loss | 266 MiB | 18.1 s | 15.0 s | 1.20 | 1.24 | Not valid, 358 ms |
| 118 in 20 racks | A rack of 6 is partitioned | 791 MiB | 40.5 s | 43.7 s | 0.93 | 1.09 | 65 ms, **163 ms** |
| 13 | A second power loss, 8 s into the rebuild | 98 MiB | 45.3 s | | | 1.03 | 75 ms, 754 ms |

- No run had a wrong byte, a failed operation or a false `down`, and each read everything back after two more power losses.
- The limit is Reed-Solomon's, which Clay can beat. From 60 to 120 machines the rebuild became only 1.4 times as fast.
- The bold figures miss the main job's bound of 1.5 times. At 120 machines the healthy p99 was 1.2 s, just after the
  throttles were lowered, so it is no baseline.
- After the second loss, 259 stripes had no spare piece for 24.5 s, against a limit of 17.6 s. That rebuild is urgent, so it slows readers.
- 240 machines formed a cluster in 8 to 14 s, but four attempts failed while writing the dataset: the manager's
  machine or a client's was overloaded, and writes ended with `EIO`. The last two corrections were not tried there.
