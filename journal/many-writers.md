# The main job with 4,096 writer processes on separate machines

## The question

Is the main job valid, with default settings, on 240 servers with 4,096 writer processes on many hosts? Is its rebuild 1.8 times as fast as on 120,
with a loss that takes at least 20 s on 240? Does everything read back after two more losses?

One machine cannot answer it. 120 throttled servers [already use most of its cores](fair-large-runs.md#the-rebuild-on-1000-servers) in a rebuild, so twice as many
would measure the processor, and `dcfs bench clients` shares a few threads among its clients. The [last runs on separate machines](fair-large-runs.md#separate-machines)
lost only 512 MiB, had 32 mounts as clients, and preceded encryption, relays and prepared rebuilds.

The smallest cluster that answers it has 240 machines of two cores for the servers, and 16 of eight cores for 256 writer processes each. It starts with half of the servers.

**Only the run on 120 servers took place, so the question is open.** The run on 240 was not attempted, for lack of time. The one on 120 took 10 minutes and 64 core-hours.

## Method

Commit `b7e08263` has the benchmark's flags `--writer-processes` and `--start-file`, which are in no release, and the script `journal/run-on-machines.sh`, whose successor is `scripts/run-on-machines`.

1. Run `start-server` on each server, `init` once, and `start-client` on each client with the flags in [performance.md](figures-before-0.5.md#measurements-on-separate-machines).
2. When client 0 waits for its start file, cap the servers' links and create the file.
3. When it waits for a server to fail, partition one and cut its power.
4. When it waits for two more, lift the caps and fail two. Neither led a Raft group in this run.

Each client machine has a checkpoint directory of its own, and another process on that machine restores each file.

## Rehearsals

14 servers ran in network namespaces of a busy machine, with links of 5 MiB/s, 240 writer processes and `metadata.relay_threshold` 0. Each row is one run. Neither was valid.

| File of each writer | Lost | Limit ratio | Bytes read per lost byte | Reader p99 ratio (1.5) | Longest read (5 s) |
| --- | --- | --- | --- | --- | --- |
| 1 MiB | 69 MiB | 1.17 | 7.5 | 1.13 | **5.6 s** |
| 512 KiB | 163 MiB | 1.25 | 7.9 | **1.88** | 2.8 s |

In both, the slowest reads waited for most of a restore. **The large run has files of 512 KiB for that reason**, and would probably not be valid with 1 MiB.

## 120 servers

[performance.md](figures-before-0.5.md#measurements-on-separate-machines) has the results. Before the links were capped, the 4,096 processes connected in 3.4 s.

| Seconds of the rebuild | Rebuilt MiB/s | Clients, beside the readers |
| --- | --- | --- |
| 0 to 13 | 4 | None |
| 13 to 30 | 12 | A checkpoint |
| 30 to 62 | 50 | The deletion of the previous checkpoint's 4,096 files |
| 62 to 78 | 28 | A restore, for 9 s |
| 78 to 102 | 4 | None. The last eight stripes made no progress for at least 8 s. |

The limit is 57 MiB/s. None of these observations has an established cause:

- The rebuild needed about 45 s to reach that rate, although it was prepared during the grace period.
- The drives read 7.6 bytes per lost byte, where Clay needs 4.5. Fast drives also read the gaps between a repair's blocks, so this does not show that more crossed the links.
- A healthy checkpoint took 12.9 s, where the links allow 5.3 s.
- One status call timed out after 5 s during the healthy restore, in a call to its relay.

The last eight stripes were probably no stall (O23). The count falls only when a task ends, and one worker needs about 9 s to receive the 36 MiB that repair eight pieces, beside the readers.
In five simulated rebuilds with an eighth of that piece size and bandwidth, on 32 servers, the drives wrote pieces in every second after the first two, also while the count stood still for up to 4 s.
The tail is therefore the time of the largest group. Dividing a group among workers was not tried.

## Earlier runs, without encryption

```
dcfs bench ride-through --mounts MOUNT_0,MOUNT_1 --config client.toml --external-fault --client-count COUNT --client-index INDEX \
    --servers N --drive-bandwidth 0 --network-bandwidth 5MiB --bytes-per-server 512MiB --read-size 256KiB --writers 8 \
    --checkpoint-size 240MiB --grace-period 10s --healthy-duration 15s --start-delay 170s
```

Each server is a virtual machine with two cores and one drive, whose link the hypervisor caps at 42 Mbit/s. Only the benchmark is told
that capacity, and only `rebuild.grace_period` differs from its default. Each client machine has two mounts. The fault is a power
loss, and readers use 20% of the bandwidth. Each column is one valid run, with no wrong byte, failed operation or false `down`.

| Servers; client machines | Goal | 60; 8 | 120; 16 | 240; 16 |
| --- | --- | --- | --- | --- |
| Rebuild without the grace period, s | | 21.7 | 14.5 | 11.6 |
| Speedup over half as many servers | 1.8 | | **1.50** | **1.25** |
| Limit ratio | 1.0 | **1.17** | **1.61** | **2.56** |
| Reader p99, rebuild over healthy | 1.5 | 1.20 | 1.26 | 1.22 |
| Reader p99, healthy restore over healthy | 3 | 2.6 | 1.4 | 1.5 |
| Checkpoint time, rebuild over healthy | 2 | 1.27 | 1.41 | 1.62 |
| Busiest survivor over the mean | 2 | 1.17 | 1.21 | 1.42 |
| Longest read, s | 5 | 0.38 | 0.40 | 0.49 |

Each rebuild takes 3 to 7 s longer than its limit. It starts slowly and yields to the checkpoint and the restore, and with 240 servers each
survivor has only about two pieces to rebuild. After that run, two more servers lost power, the second during the rebuild of the first.
The four stripes without a spare were repaired within 8 s, and all 96 GiB read back correctly.
