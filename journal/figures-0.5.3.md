# Figures of release 0.5.3

## One machine

Default settings, which encrypt, and memory drives, on an otherwise idle 32-core Zen 5 virtual machine, whose host was at times contended. Each figure is one run.

| fio with 4 MiB calls; 24 servers and 16 mounts share the cores; GB/s | dcfs | Tuned Ceph 16, unencrypted | Ratio of the medians |
| --- | --- | --- | --- |
| Cold read, 16 streams | 8.77, 9.67, 9.35 | 4.72, 4.62, 4.49 | 2.0 |
| Write with `fsync`, 16 streams | 4.88, 6.57, 6.02 | 2.46, 3.52, 3.41 | 1.8 |
| One read stream | 2.20, 1.77, 3.73 | 0.79, 0.66, 0.71 | 3.1 |

The three runs of dcfs preceded Ceph's, and did not alternate with them.

| `dcfs bench full-server --task-stripes 64 --warm-up 3s --duration 5s` | Rebuilt GB/s | Busy cores | CPU-s/GB | Reader p99, ms: healthy; rebuild |
| --- | --- | --- | --- | --- |
| `--cores 10` | 0.20 | 4.3 | 9.8 | 2.3; 2.4 |
| `--cores 16` | 0.28 | 6.0 | 12.3 | 2.6; 3.5 |

The same command rebuilds 0.56 to 0.63 GB/s on a machine whose healthy p99 is about 1 ms. `BackgroundLimiter` tolerates 0.5 ms of delay from any cause,
so it probably stayed near its minimum share here. That was only read.

| `scripts/demo` | Exposure, s | Rebuild over the true limit | Reader p99 ratio | Stolen CPU-s |
| --- | --- | --- | --- | --- |
| First run, **not valid** | 30.3 | 1.34 | 1.97 | Not recorded |
| Second | 27.7 | 1.13 | 1.25 | 511 |
| Third | 29.0 | 1.23 | 1.14 | 144 |

## The main job on 240 machines

Release 0.5.3, **one run**, with default settings except that rebalancing was off. It is the first run of this size with encryption, and it was **not valid**:
the checkpoint during the rebuild took 4.3 times its healthy time. No byte was wrong, no call failed, and no live server was declared `down`.
Two metadata leaders were then killed, and all 184 GiB read back.

| Part | Set-up |
| --- | --- |
| Servers | 240 virtual machines with two cores and four drive files of 4 GiB. Links are capped from outside at 67 Mbit/s (8 MiB/s) each way. |
| Clients | 16 machines with eight cores and four mounts. Readers take 20% of the bandwidth in reads of 256 KiB. 4,096 threads each save and restore 2 MiB. |
| Loss | A partition during a checkpoint. The server held 6.91 GiB: `--extra-lost-bytes`, which a patch of the benchmark allowed with `--mounts`, asked for 10. |
| Noise | Traffic passes through tunnels on the machines' cores. During the rebuild the host stole 11% of the median machine's time, and over 32% of a tenth of them. |

    dcfs bench ride-through --mounts A,B,C,D --config client.toml --external-fault --client-count 16 --client-index INDEX --servers 240 \
        --drive-bandwidth 0 --network-bandwidth 8MiB --bytes-per-server 512MiB --extra-lost-bytes 10GiB --read-size 256KiB \
        --writers 256 --checkpoint-size 8191MiB --grace-period 60s --healthy-duration 15s

### Time and limit

The survivors' links carry 1,909 MiB/s each way, and the readers leave 1,525 outbound.

| Phase | Measured, s | Limit, s | Ratio | How the limit is counted | 50% finished, s | 90% | Last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Rebuild**, after the grace period | **145** | **26** | **5.5** | 4.5 x 6.91 GiB and one restore, outbound | 75 | 91 | 145 |
| Healthy checkpoint | 15.6 | 5.4 | 2.9 | 1.25 x 8 GiB, inbound | 11 | 14 | 16 |
| Checkpoint in the rebuild | 67.6 | 5.4 | **12.6** | The same | 41 | 55 | 68 |
| Healthy restore | 19.2 | 5.4 | 3.6 | 8 GiB, outbound | 10 | 17 | 19 |
| Restore in the rebuild | 37.9 | 5.4 | **7.0** | The same | 12 | 13 | 38 |

The rebuild's marks are of the 239 workers, from the status. The others are of the 16 client machines, from their link counters, which miss a last trickle.

| Mean server, up to the 90% mark | Inbound link | Outbound link | Cores, tunnels included | Disk |
| --- | --- | --- | --- | --- |
| Rebuild | 35% | 50% | 22% | 4% |
| Healthy checkpoint | 42% | 22% | 14% | 6% |
| Healthy restore | 1% | 48% | 14% | 2% |

**So the servers mostly waited.** They export no time in queues, so what they waited for is inferred below.

| Reads, ms | Healthy | Healthy checkpoint | Healthy restore | Server down | Rebuild | Rebuild and restore |
| --- | --- | --- | --- | --- | --- | --- |
| Median; p99 | 29; 176 | 48; 332 | 32; 186 | 28; 88 | 28; 112 | 30; 206 |

The longest read took 0.92 s. The healthy p99 is probably inflated by the first seconds after the caps were set, so it flatters the ratios.

### Why

1. **Stragglers keep their work.** 216 of 239 workers were idle for the last 54 s. The last three had 41% to 57% of their time stolen, and rebuilt 14 to 16 MiB
   against a mean of 30. The last 13 pieces took 30 s. A task that has started stays with its worker, and cannot be split.
2. **The links carried 6.9 bytes for each lost byte, not 4.5** (the servers' inbound bytes, less the clients' and the idle rate). Repairs that fall back to a decode,
   and discard what they have read, are the likely cause. Twelve tasks failed on timeouts or replaced connections. That was not traced.
3. **The links never filled.** The mean inbound link peaked at 68%, and was under 50% from the 30th second on, with over half of the bytes left.
   Steal time explains little of the order in which workers finished (correlation 0.19).
4. **A checkpoint trickles.** The three client machines examined sent most of their bytes in the first 16 s, and then under 4 MiB/s for 40 s, while the mean inbound link fell to 12%.
   They probably waited for slow members, or for credit, instead of writing elsewhere. The restore in the rebuild waited 25 s for one client machine.
5. **The manager's leader shares its link with rebuild traffic.** It sent about twice its cap in a burst at the start, and a status call timed out after 5 s.
6. Each server held about 4,400 TCP connections, for only 64 mounts and 239 peers.

One machine with 30 links of 25 MiB/s gave 11.0 s against a true limit of about 5.8 s. So part of the gap appears only with size or with uneven machines.
