# A rebuild when the cores are the limit

## Problem

With unthrottled drives, readers' p99 rose 25 to 27 times during a rebuild. A read waited in one FIFO queue behind every ready step
of the rebuild, and memory drives hid part of the cost, because they used `sendfile` and synchronous calls.

## What each change gains

`dcfs bench ride-through --servers 12 --drives 4 --drive-bandwidth 0 --read-rate 2GiB --checkpoint-size 256MiB`, with 1.25 or 1.5 GiB per
server on tmpfs, on an idle 32-core AMD EPYC virtual machine without GFNI. The healthy p99 is 4.7 to 5.5 ms. Each figure is one run,
not three alternating ones. The CPU time includes serving the readers, so it rises when the rebuild takes longer.

| Change | p99 ratio | Pieces/s | CPU-s per rebuilt GB |
| --- | --- | --- | --- |
| io_uring for tmpfs, and a ready queue per class | 11.3 | 474 | 35.1 |
| And Clay's reads merged through gaps of 16 KiB | 4.6 | 631 | 26.6 |
| And huge pages in servers | 3.7 | 668 | 25.1 |
| That, with a fixed 30% of the thread for the rebuild | 1.9 | 435 | 26.6 |
| That, with a fixed 10% | 1.4 | 121 | 42.9 |
| No limit, with the paced network | 3.7, 3.1 | 727, 769 | 22.6, 21.4 |
| That, with decoding under `SCHED_IDLE` | 2.7, 2.4, 2.3 | 737, 742, 758 | 22.1, 23.0, 22.0 |
| An adaptive limit: late for 1% of the time, at least 15% | 2.1 | 382 | 28.8 |
| That, with decoding under `SCHED_BATCH` | 2.2, 2.2 | 478, 298 | 25.1, 34.6 |
| That, with at least 8% | 1.7 | 334 | 29.6 |
| That, late for 0.33% of the time | 1.5 | 200 | 35.1 |

The last limit was chosen ([its final figures](real-bottlenecks.md#against-release-010)), without `SCHED_BATCH`, which gained nothing. `SCHED_IDLE` was rejected because other programs could then stop a
rebuild altogether. A fixed share was rejected because it also slows a server whose thread has a core to itself. **Here the latency
costs almost three quarters of the rebuild's speed.** I had expected priorities alone to suffice. They order one thread's work, but the
kernel's I/O workers, the decoding threads and the other processes compete for its core.

The signal is the lateness of the event loop, because it is what a request would suffer, whether from a long step, a preemption or a
quota. The latency of client reads was rejected by argument: on a throttled drive it rises for reasons that a slower thread does not cure.

## Lateness alone is no evidence

A virtual machine's threads are often late without any rebuild, so the share stayed at its minimum of 8% where cores were not the bottleneck.
Unless marked idle, each figure is one run on reserved cores of a shared machine.

**Slow links and drives.** On 24 links of 50 MiB/s the limit ratio was 2.05, with the cores 65% idle. A read takes milliseconds there anyway. The
tolerated delay is now a read's own time on the drive and the link, and the minimum share grows with it.

**A server with its own cores.** `bench full-server` on 10 cores rebuilt 0.11 GB/s beside its reads, with 5.5 cores idle. The time that a data thread
waits in the kernel's run queue, over its run time, separates the two cases:

| Case | Healthy | Limited rebuild | Unlimited rebuild |
| --- | --- | --- | --- |
| One server on 10 cores | 1% | 1 to 3% | 1 to 7%, mostly 2% |
| 12 servers and their clients on 20 cores | 2 to 3% | 6 to 12% | 37% |

`a59e1fc` ignored short delays below 4%. The server then rebuilt 0.68 GB/s while its share was still rising, but the readers' p99 rose from 1.6 to
7.9 ms. **It was removed**, because the 0.11 GB/s came from the machine's other load. In three idle runs the limiter allowed 0.53 to 0.62 GB/s, and the p99 rose
from 1.2-1.3 to 1.9-2.5 ms. Without it, 0.85 to 0.96 GB/s cost a p99 of 3.4 to 6.2 ms.

**Shared cores are still not a valid run.** On an idle machine, with one data thread per server, no link pacing and a window of two stripes:

| Limit | p99 ratio | Rebuild of 1.5 GiB, s |
| --- | --- | --- |
| None | 2.89 | 2.1 |
| None, and a window of one stripe | 2.70 | 2.0 |
| The minimum share for 50 times each excess delay, and no limit otherwise | 1.89 | 2.4 |

The last is much faster than the limit in use, but is not valid either, and by calculation uses little of a quota. Three more ideas gave no
clear gain: `sched_yield` between turns, a kernel time slice of 100 us for event loops, and faster growth. Starting at a share of 100% gave a p99
of 150 to 280 ms in the first second on shared cores. Even from 8%, that second had a p99 of 55 ms or more, and later ones 8 to 23 ms. It also holds the
checkpoint. Its cause was not isolated, and is the next thing to find.

The run that gave no result in 100 s was probably slow, not hung. Of 23 shorter runs of that case, 22 ended. The other had a minimum share of 3%, and was
still rebuilding when its 70 s were over. Allocating the drives alone takes 10 s for every 15 GiB.

## The cost of a piece

With almost no readers, a rebuild takes 16.5 CPU-s per GB, so **the goals of 3.5 and 5 are missed**. Of about 7,400 samples of the servers'
data, I/O and control threads:

| Share | Work |
| --- | --- |
| 22% | The kernel's workers, which copy to and from tmpfs. Flash needs none of it |
| 16% | The copies of TCP |
| 10% | CRC32C |
| 8% | The control threads |
| 7% | Decoding |
| 4% | Copying the required blocks out of a merged read |

No allocator function is above 1%, so pooled coroutine frames, per-thread buffer pools and one operation for all runs of a read were
not built. Sending without a copy, and several piece threads, were not built either. [Later work](piece-cost.md) lowered these costs.

## Short stripes

A short stripe is padded to a Clay codeword if that is at most a tenth of its pieces. Above an eighth, a piece could hold only padding.
Its gain was not measured alone.
