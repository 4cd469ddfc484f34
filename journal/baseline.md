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

## Comparison on an idle machine

The tag `baseline` against commit 174a3b2, alternately, three runs each, on an otherwise idle 32-core KVM guest. The commands are
in `measure-release.sh`. Figures are in the order of the runs. Later commits, mostly fixes for faults, were not measured.

The main job, with 1 GiB per server. No run had a wrong byte or a failed operation.

| Figure | Baseline | 174a3b2 |
| --- | --- | --- |
| Exposure time, s, with a grace period of 10 s | 23.2, 23.4, 23.5 | 19.2, 19.1, 19.1 |
| Limit ratio | 1.09, 1.10, 1.10 | 0.71, 0.70, 0.70 |
| p99, ms: healthy | 9.89, 9.95, 10.3 | 9.65, 9.85, 9.56 |
| p99: server down | 11.0, 9.77, 10.3 | 10.1, 10.2, 9.50 |
| p99: rebuild | 153, 193, 167 | 14.9, 14.5, 13.9 |
| p99: healthy, during a checkpoint | 41.4, 31.4, 34.1 | 38.1, 38.5, 38.8 |
| p99.9, ms: healthy | 12.1, 12.0, 12.6 | 10.8, 11.4, 10.5 |
| p99.9: server down | 62.9, 12.9, 12.1 | 12.3, 12.6, 11.2 |
| p99.9: rebuild | 216, 249, 227 | 25.2, 21.0, 29.4 |
| p99.9: healthy, during a checkpoint | 46.7, 37.6, 42.3 | 55.6, 50.9, 50.8 |
| Longest read, ms | 453, 519, 430 | 135, 51, 51 |
| Busiest survivor over the mean | 1.05, 1.04, 1.06 | 1.04, 1.03, 1.05 |
| Checkpoint time, rebuild over healthy | 1.11, 1.08, 1.15 | 1.12, 1.13, 1.09 |
| Valid | No, no, no | No (p99 ratio 1.54), yes, yes |

The rebuild is 1.46x as fast, and its p99 is 11x lower. The speed is Clay's: with Reed-Solomon, at 512 MiB per server, the limit
ratio was 1.13, 1.12 and 1.10, as in the baseline. Reader latency during a checkpoint did not improve, and its p99.9 is worse.

`fio` on 24 unthrottled servers, with 16 mounts that each write or read 512 MiB. Reads go through another mount and verify CRC32C.
The first touch of memory is slow in this guest, so the write is timed again after the first pass has been deleted. CPU time is
the whole machine's, with `fio` and its checksums.

| Figure | Baseline | 174a3b2 |
| --- | --- | --- |
| First write, GB/s | 4.10, 4.43, 4.14 | 5.22, 4.45, 5.20 |
| Second write, GB/s | 5.68, 5.29, 4.80 | 5.51, 5.39, 5.39 |
| The same, CPU-s/GB | 4.40, 4.67, 4.79 | 4.77, 4.78, 5.11 |
| Cold read, GB/s | 6.20, 6.16, 5.52 | 9.71, 9.28, 9.84 |
| The same, CPU-s/GB | 3.40, 3.51, 3.61 | 2.40, 2.41, 2.46 |
| One read stream, GB/s | 0.55, 0.87, 0.61 | 0.84, 0.95, 1.06 |
| `cp -a` of 763 files, s | 4.88, 5.21, 5.30 | 2.62, 2.83, 2.49 |
| `diff -r` through another mount, s | 1.27, 1.09, 1.15 | 1.07, 1.14, 0.88 |

Reads are 1.6x as fast and the copy 2x. Writes gained nothing and cost slightly more CPU. The ranges of one stream and of `diff`
overlap.

### What the idle machine corrected

On the loaded machine, the p99 during a checkpoint was 1.64 times the healthy one and appeared to meet its goal of 2. That was
only because the load had raised the healthy p99 to 44 ms: the ratio is 4. The load also hid most of Clay's gain, with limit
ratios of 0.97 and 1.18 for readers at 20% and 50%, which are 0.70 and 0.81 to 0.85.

### Failures of measurement

- `dcfs bench throughput` reached its 35 s timeout in all three runs. It had reported all four workloads, so the random reads may
  have been cut short. Whether it was only slower than planned or hung at its end was not established.
- An outer timeout of 275 s ended each round during `dcfs bench small-files`, which therefore has no figure from an idle machine.
