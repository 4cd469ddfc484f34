# Baseline

Commit `08d23fa830c36e4c92b4c474e3970fc65b74be9a`, tag `baseline`: the first that runs the main job on real processes.

`./scripts/demo` in a new minimal Debian 12 root file system, on a 32-core KVM guest with drives in tmpfs. It chose the
reference run: 24 servers, one 50 MiB/s drive each holding 2 GiB of pieces, readers at 20%, a 10 s grace period. One
run, while compilers kept the load average above 100.

| Figure | Value |
| --- | --- |
| Exposure time | 36.9 s |
| Limit ratio | 1.11 (2.03 GiB lost, limit 24.1 s) |
| Busiest survivor over the mean | 1.05 |
| Checkpoint of 1.62 GiB: healthy, through the failure, during the rebuild | 2.59 s, 3.01 s, 2.87 s |
| Restore: healthy, during the rebuild | 1.87 s, 2.14 s |
| Wrong bytes, failed operations | 0, 0 |
| Read back after two more servers, both shard leaders, were destroyed | 40.1 GiB |

| Reader latency, ms | p50 | p99 | p99.9 | max |
| --- | --- | --- | --- | --- |
| Healthy | 7.0 | 15.5 | 19.9 | 20.4 |
| Healthy, during a checkpoint | 8.7 | 37.2 | 52.2 | 52.2 |
| Healthy, during a restore | 411.2 | 550.8 | 556.2 | 556.2 |
| Server down, no rebuild | 6.9 | 16.5 | 59.2 | 70.4 |
| Rebuild | 8.1 | 20.5 | 69.9 | 83.7 |

The p99 ratio of 1.33 was luck. Three runs of slightly earlier commits gave 250, 12.2 and 7.3. Read-ahead shared the
readers' queue, so a restore delayed them by half a second. The run with 250 also had a 4 s stall of every server, in
the minute in which another process exhausted the machine's memory.

On the same commit and 24 throttled servers, `cp -a` of 15,446 files took 161 s, `diff -r` through a second mount 52 s,
and `tar -c` 11 s, all with equal contents.
