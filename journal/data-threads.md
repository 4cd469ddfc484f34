# Several data threads in one server

## Problem

One thread moved all of a server's pieces. `dcfs bench full-server` showed it saturated at 0.2 GB/s of rebuilt data, and the goal is 2.1.

## The two designs

| Design | Mechanism | Commit |
| --- | --- | --- |
| **Drive threads**, in use | Threads own drives and, separately, connections. A task runs on its destination's thread. | 5dac846 |
| Index thread | One thread has every index, journal and scheduler, and submits the I/O. The others own the connections and take turns at the tasks. | 2620390 |
| Index thread, rings moved | The same, but the other threads submit the I/O on their own rings. | The same, with `DCFS_TRANSFER_RINGS=1` |

    dcfs bench full-server --servers 24 --connect-timeout 0s --task-stripes 32 --warm-up 1500ms --duration 2s --cores N --read-rate R

Three alternating runs each, in the order in which they ran, on 10 reserved cores of a shared machine (20 for the 10-core server), with
24 tmpfs drives. **The machine was busy, so these figures compare the designs and are not results.** Both builds had the epoll event loop and
the small rebuild window of 88d99a2, but neither the later link pacing nor the limiter of cb871d6.

| Rebuilt GB/s, no readers | 1 core | 2 cores | 4 cores | 10 cores | Busy cores of the 10 |
| --- | --- | --- | --- | --- | --- |
| Drive threads | 0.18, 0.22, 0.18 | 0.30, 0.35, 0.37 | 0.50, 0.54, 0.56 | 1.08, 0.50, 1.03 | 6.8, 3.0, 6.9 |
| Index thread | The same design | 0.17, 0.22, 0.20 | 0.47, 0.50, 0.47 | 1.02, 0.95, 0.95 | 5.9, 5.9, 5.6 |
| Rings moved | The same design | | | 0.89, 0.94, 0.84 | 6.3, 6.3, 6.3 |

| 10 cores, 1.67 GB/s of reads | Cores for the reads alone | Healthy p50, ms | Healthy p99, ms | Rebuild p99, ms | Rebuilt GB/s |
| --- | --- | --- | --- | --- | --- |
| Drive threads | 2.5, 3.0, 2.9 | 0.66, 1.03, 0.91 | 2.3, 96, 15 | 16, 4.4, 20 | 0.23, 0.14, 0.13 |
| Index thread | 2.2, 2.4, 2.3 | 0.77, 0.89, 0.82 | 3.5, 5.8, 4.3 | 11, 3.5, 7.2 | 0.15, 0.15, 0.14 |
| Rings moved | 3.2, 2.7, 2.8 | 2.04, 0.85, 0.93 | 11, 3.9, 4.4 | 9.5, 10, 4.5 | 0.10, 0.15, 0.14 |
| Drive threads, repeated | 2.4, 2.5, 2.5 | 0.65, 0.72, 0.67 | 1.8, 3.1, 1.5 | 2.5, 2.2, 2.4 | 0.38, 0.39, 0.36 |
| Index thread, repeated | 2.0, 2.1, 2.2 | 0.57, 0.68, 0.66 | 2.4, 1.8, 1.7 | 3.3, 333, 3.4 | 0.42, 0.07, 0.32 |

The first tail latencies were too noisy to use, and favoured the index thread. The repetition ran later, without `--connect-timeout 0s`,
and with a warm-up of 2 s and phases of 3 s.

I had expected the index thread to saturate. At these rates it does not, and the result is close. By the medians, drive threads rebuild
75% faster on 2 cores, 15% on 4 and 8% on 10. The index thread needs about a tenth less CPU time per rebuilt byte and a fifth less per
read, probably because one busy thread is woken less often than ten. The runs at 0.50 GB/s and at 333 ms are unexplained. Beside
readers, every design left over four cores idle.

Drive threads stay: without readers they are faster at every core count, in the repetition their p99 during a rebuild was lower, and
no thread handles every request. The "rings moved" variant is
pessimistic, because a drive's ring is on a fixed thread, so a read takes four handoffs where a grant to the connection's thread would take three.

Neither design reaches 2.1 GB/s. At 6.5 CPU-s per GB, ten saturated cores would give 1.5. Also, 24 drives do not divide by 10: four threads have
three drives, so work that follows the drives can fill only 8 cores. Running tasks on the least loaded thread would recover part of that, and was not built.

## What is divided and what is shared

| State | Choice | Reason |
| --- | --- | --- |
| Source load estimates | Shared | Measured: see below. |
| Request and drive budgets | Shared | By argument. A twelfth of the budget leaves a drive a reserve of under two pieces. Dividing only the endpoint's budget lets one stalled drive fill it. |
| `network_bandwidth` | On the first thread | A divided rate would hold one connection to a fraction of the link. |
| The map | A replica per thread | A check and its mutation need a map that does not change between them. The group log is append-only, so replicas share it and keep 4 bytes per group. |
| Control connections | On the first thread | Otherwise the leaders' connections, and the searches after a failover, multiply by the thread count. |

With one estimate of the sources' load per thread, `IsNearTheLimitWithFewPiecesPerDrive` failed. My first guess was the divided window.

| Simulated limit ratio, 24 servers x 3 drives, 5 seeds | Mean | Range |
| --- | --- | --- |
| One thread | 1.15 | 1.13 to 1.17 |
| Three threads with their own estimates | 1.20 | 1.17 to 1.26 |
| That, with one more transfer per thread | 1.20 | 1.17 to 1.23 |
| That, with two more | 1.18 | 1.16 to 1.20 |
| **Three threads with shared estimates** | 1.17 | 1.16 to 1.19 |
| That, with one more transfer per thread | 1.15 | 1.12 to 1.19 |

The last was not adopted, because the window's memory would grow with the thread count.

## The default

Each thread has two rebuild connections to every peer, and accepts as many. With 12 threads and 240 servers that is 11,500 sockets per server.
At first each thread connected in advance only to its share of the peers, which left thousands of handshakes for the start of a rebuild. So
all threads connect to all peers, and the default stopped at 12 threads, which also divides 24 drives evenly. [It is now 32](idle-cores.md).
