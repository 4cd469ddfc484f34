# Rebuild speed and reader latency

## Problem

The first whole system rebuilt near its bandwidth limit, but readers noticed. At 20% load their p99 was 10 ms on a healthy
cluster, 540 ms during a restore and 74 ms during a rebuild. One run stalled every server for 4 s as its rebuild began.

Real runs below use `dcfs bench ride-through` on 24 servers. They shared 32 cores with compilers and other clusters, so each
states the load average, and differences under about 30% in a latency are noise. Simulated runs have no noise and no CPU
cost. Runs before "A slow survivor" used Reed-Solomon, and so do the simulated ones.

## Read-ahead

Eight clients each queued up to 3 MiB of read-ahead per drive, in the class of demand reads: 480 ms at 50 MiB/s. It now has
its own class, below demand reads and above writes, and its own latency estimates for hedging. The p99 during a restore fell
from 540 ms to 74 ms (one run each, load 15 to 19). What remains is the first read of 32 files at once, and handshakes.

**Wrong guess:** that the restore's backlog also caused the p99 of the rebuild. That stayed at 104 ms. The timeline showed
164 ms in the rebuild's first second and 11 ms later.

## The first second of a rebuild

`perf` on the servers showed 7 CPU-seconds in libcrypto within half a second, on the data threads. A rebuild opens about 1,000
connections. The profile had bignum functions, which Ed25519 does not use: the host's OpenSSL configuration lists P-384 before
X25519. Each row adds one change. 256 MiB per server, so the first second is a quarter of the rebuild.

| Change | Rebuild p99 over healthy p99 | Load |
| --- | --- | --- |
| None | 17.3 (with `perf` attached) | 14 to 26 |
| The protocol names X25519 as its key exchange | 3.23, 4.39 | 25 to 97 |
| One handshake step per turn of the event loop | 1.46, 1.45 | 42 to 97 |
| The descriptor table is grown before threads start | 1.30, 1.86 | 63 to 91 |

The last row shows no gain above the noise. It stays because a threaded process measurably blocked for 26 and 44 ms on two
doublings of its table. The 4 s stall was not reproduced. The handshakes are its likeliest cause: they time out after 3 s
and are then repeated. First-touch page faults were suspected too, but the kernel had a tenth of the burst's samples.

## Scheduling policies

One simulated 50 MiB/s drive, 60 s of Poisson reads of 128 KiB, and a rebuild that never runs out of work:
`simulation_runtime_test --gtest_filter='*Beats*'`, which has the code of both alternatives.

| Policy | Reads at 20%: limit ratio, p99 ratio | Reads at 50% |
| --- | --- | --- |
| Strict priority, whole 1 MiB pieces | 1.01, 3.72 | 1.00, 2.47 |
| Latency feedback on the rate of 32 KiB requests (AIMD every 100 ms, target 1.5x the healthy p99) | 1.46, 2.14 | 1.64, 2.40 |
| **Priority with slices of 0.5 ms and guaranteed shares** | 1.00, 1.08 | 1.00, 1.05 |

Feedback learns of a queue only after reads have waited in it, and gives up bandwidth to drain it. Its constants were not
tuned, and it was even told the healthy p99. Priority fails only by the size of what is already on the device.

An operation below 8 KiB now costs its class 8 KiB, about the ratio of flash's bandwidth to its operation rate. The throttle
still models bytes only, so this changes no benchmark; a test with a per-operation device checks the 5% share.

## A window that follows measurements

The worker's window was half a second of the configured throttle. It now grows while a stripe's median read takes less than
a target, and shrinks otherwise. Sources report their measured bandwidth with each reply. Simulated limit ratios, one seed,
with a target of 0.4 s (it is now 0.5 s):

| Case | Configured | Measured |
| --- | --- | --- |
| Real client, readers at 20% and 50% | 1.049, 1.124 | 1.049, 1.111 |
| The same with the network as the limit | 1.086, 1.070 | 1.086, 1.070 |
| No readers: one drive, three drives, network | 1.063, 1.106, 1.215 | 1.102, 1.125, 1.150 |

It is no faster, because the minimum of four stripes decides most of these. Its gain is that it needs no configuration.

With it, the Clay test for the network failed, at 0.770 against 0.75. A repair became a full decode when one source's wait
exceeded three times the median by 0.5 s, which ordinary queues did. Margins of 1 s and 1.5 s gave 0.705 and 0.672. With 1 s,
which is in use, the slow survivor below gives 1.05 under Clay, against 1.07 with 0.5 s.

## A slow survivor

With the real client, and one survivor 10x slower, the ratio was 3.5 instead of the worker test's 1.07. Clients saturated
the slow drive, so a rebuilt piece got 5% of it, behind the reads that hedges had abandoned. The rebuild spent 17 of its 23 s
on one stripe. Each row adds one change; seeds 1 to 3 of `RebuildUnderLoadTest`.

| Change | Limit ratio | Reader p99 in the rebuild, ms |
| --- | --- | --- |
| A straggler's last task and its started tasks may move | 5.86, 1.08, 1.10 | 16, 95, 174 |
| A task may move three times, since it can land on the straggler | 1.17, 1.08, 1.10 | 18, 95, 174 |
| A cancelled read leaves the drive's queue | 1.52, 1.15, 1.10 | 188, 94, 174 |
| Clients avoid a drive that reports a quarter of the mean bandwidth | 1.11, 1.14, 1.09 | 50, 97, 139 |
| ... and avoid it again at its first late read | 1.09, 1.11, 1.07 | 11, 11, 14 |

**Cancellation alone made it worse.** The abandoned reads had been what pushed the drive over the clients' 300 ms threshold.
With the fourth row's change it helps: without cancellation that row is 1.13, 1.10, 1.28, and on real processes the ratio was
1.34 without and 1.21 with it (one run each, load over 100). Moving started tasks changed none of these runs, whose slow
worker stored almost nothing. It is there for large groups.

The same scenario failed on real processes. With two more servers destroyed, the slow drive was indispensable, read-ahead
timed out in its queue, and the application got `EIO`. A failed prefetch is now repeated as a demand read. The scenario has
passed in three runs since, with cancellation and without.

## A drive that hangs

Its requests held their server's request budget, and nothing failed it. A device operation now times out after 30 intervals
of a second, so a paused process does not count. One stalled controller could then fail many drives at once, so the server
reopens such a drive with its pieces when it responds.

## Review of two changed tests

**`IsNearTheLimitOfThreeDrivesPerServer` is not as strict.** It got three times the data and four times the bandwidth after
it failed. On its first workload, 6 rebuilt pieces per drive, the system now gives 1.18 to 1.22 over four seeds instead of
1.22 to 1.28, against a bound of 1.2. Minimum windows of 3 and 6 stripes, 32 candidate tasks and spare factors of 1 to 4 all
stayed within 1.15 to 1.26. The busiest drive's 12% and the index traffic's 4% leave almost no margin. It was a miss, and was
kept with its bound as the disabled `IsNearTheLimitWithFewPiecesPerDrive`, until [the plan became exact](#an-exact-plan).

**`AnOldDiskRegainsItsPiecesAndLosesItsGarbage` is as strict in its result, but not in time.** The failing version was
never committed. The present one demands the exact byte count and survival of two more losses, but waits up to a minute for
the bytes. The shorter wait was wrong: a stripe may be declared garbage only after its id range has closed.

## Where the readers' p99 came from

On a quiet machine the rebuild's p99 was still over 1.5 times the healthy one in a third of the runs or more. Temporary
probes timed each stage of a read, and every turn of an event loop over 0.7 ms. The runs have 24 servers with 512 MiB each,
Clay, and readers at 20%. The first row is of the version before this section.

| Version | Rebuild p99 over healthy p99 | Long turns of all data threads in the rebuild's first second |
| --- | --- | --- |
| Handshakes when the rebuild starts | 2.45, 3.27 | 4.0 and 6.5 s |
| Connections in advance, decoding on worker threads, allocated drive files; huge pages in all processes | 2.12, 1.58, 1.33 | 0.47 and 0.25 s in the last two |
| The same without huge pages | 1.17, 1.32 | 0.17 and 0.21 s |

The three changes of the second row were measured only together, and the host was busier during the first row.

**The scheduler was not the cause.** After the first second, the p99 at the drive was 7.1 ms against 6.1 ms healthy, which is the
two slices. The first second has a fifth of the phase's reads, so it alone set the p99. Its 1,000 handshakes take about 1 ms
per step on the thread that serves reads. The stalls also look like completion latency to the scheduler, whose quantum grew
from 0.5 ms to 3 or 4 ms. `PeerConnector` now opens those connections in advance, one every 50 ms. Opening them during the grace
period was rejected, because a failed drive has none.

**Huge pages** had been added for streams in the meantime. A page is collapsed after 32 reuses, which a server reaches during its
first rebuild, and one `MADV_COLLAPSE` took up to 24 ms on the data thread. Servers now disable them. Mounts keep them: with
them, the p99 during a checkpoint was 20.0 and 16.3 ms, and without them 23.1 and 25.1 ms. What servers lose in throughput was
not measured.

**The p99 during a checkpoint** is not made at the drives either, where it is 7 to 8 ms. A fetch takes 8 to 13 ms, the client's
whole read 9 to 18 ms, and the application's 16 to 22 ms. The mounts' threads then have turns of up to 8 ms, while 32 writers
fill their buffers at the speed of memory. First-touch faults are the suspected cause. Pacing that burst was not tried.

## A survivor that is known to be slow

With a rebuild of about a second, the ratio was 2.9 to 3.1 in the simulation too. The slow drive got its share of the tasks
and the first window of every worker, and the corrections take 1 s (moving a task) and 2 s (a hedge). Its scheduler had
measured its bandwidth long before. Heartbeats now report that, and a drive under a quarter of the median is no destination
and the last source. Clay decodes instead of repairing if exactly one helper is slow.

| Simulated, seeds 1 to 3 | Before | After |
| --- | --- | --- |
| Clay | 3.07, 3.05, 2.87 | 1.03, 1.02, 1.03 |
| Reed-Solomon | | 1.12, 1.20, 1.21 |

## Many servers

Simulated: 128 servers at 512 KiB/s, 800 lost pieces of 32 KiB, Reed-Solomon, one seed. The ratio was 1.80, and is 1.25 with
all changes. Each row removes one of them.

| Without | Limit ratio | Drive traffic over 9 x the lost bytes |
| --- | --- | --- |
| Nothing | 1.25 | 1.13 |
| The rule that a straggler lags by three tasks | 1.43 | 1.23 |
| Rebuilt pieces are written before queued rebuild reads | 1.34 | 1.14 |

With six pieces per worker, ordinary differences looked like stragglers, and each move discarded reads in flight.

**Wrong guess:** that the seals' journal blocks were most of the index traffic. Sealing all groups with a task at once, from the
map, gave 0.111 of the rebuild's bytes against 0.110, because the group commit already batches them. It was removed.

On real processes the doublings from 16 to 128 servers went from 2.04, 1.74 and 1.50, on a loaded machine, to 1.99, 2.09 and 1.85.

## An exact plan

`IsNearTheLimitWithFewPiecesPerDrive` has 6 rebuilt pieces per drive. The plan's busiest drive was 7.7% over the mean, because
a task's allowance of 64 KiB made each empty group count as half a piece. With 1 KiB it is 2.3% over. That alone gained nothing,
since workers left the plan for any shorter queue. The last five rows have a minimum window of 3 stripes plus one for each drive.

| A spare source is read if another's wait exceeds | Limit ratio, seeds 1 to 4 | Busiest drive | Worker test with a slow source that the plan does not know |
| --- | --- | --- | --- |
| 1.2 times its own, with the old allowance (seeds 1 to 3) | 1.24, 1.19, 1.20 | 1.09 to 1.16 | 1.06 |
| Its own plus 0.25 s | 1.19, 1.17, 1.19, 1.19 | 1.09 to 1.11 | |
| Its own plus 5 s | 1.17, 1.25, 1.13, 1.25 | 1.03 | |
| Its own plus 2.5 s | 1.15, 1.16, 1.09, 1.21 | 1.02 to 1.05 | **1.33** |
| Its own plus 2 median waits | 1.17, 1.32, 1.16, 1.28 | 1.08 to 1.11 | 1.06 |
| Its own plus 2 median waits and 0.2 s | 1.15, 1.20, 1.13, 1.22 | 1.05 to 1.09 | 1.06 |
| **Its own plus 2 median waits and 0.5 s** | 1.13, 1.22, 1.12, 1.19 | 1.04 to 1.08 | 1.07 |
| Its own plus 2 median waits and 1 s | 1.19, 1.22, 1.10, 1.22 | 1.04 to 1.08 | 1.07 |

The test, which is seed 1, passes unchanged and is enabled. One seed of four still misses 1.2, so a change to the order of events
can fail it. A minimum window of 6 stripes on every server failed both tests with the network as the limit (1.28 and 0.77).
Choosing the spares again after the whole loss was planned left the plan's balance as it was.

## Processor cost

`perf` on the servers during an unthrottled rebuild of 1 GiB, at 18.8 CPU-s per rebuilt GB, before the changes above:

| Share | Work |
| --- | --- |
| 25% | `preadv` from the tmpfs drives. 15 points of it move pages to the active list, under one lock, on their first read. |
| 19% | TCP |
| 11% | Handshakes, which are now made in advance |
| 15% | The control threads: Raft and map updates for about 1,000 tasks |
| 7% | First-touch faults of buffers |
| 6% | `pwritev` |
| 6% | Decoding and checksums |

The first and the sixth would be direct I/O on flash. Nothing here was optimized further, and the goal is missed.

## Flapping for less than the rebalancer's threshold

Two servers that were down together for 3 s were rebuilt urgently, but scored under 0.25. Their slots moved back, and the next
flap rebuilt them again: 9.1 MB for 5.6 MB stored. An outage now leaves a score of at least 0.5, which is one half-life above
the threshold. Adding 0.5 for each was rejected, since three restarts would then start a probation.
