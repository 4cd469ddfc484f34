# One drive's fault, and caps that allow bursts

## A hung or stalled drive

Two shared resources let one drive stop its neighbours. Cancelled reads returned their scheduler capacity at once, so each hedge
put another read on the hung device, until the thread's io_uring of 256 entries was full. And the requests for a stalled drive
held the RPC layer's 1 GiB, where writes stayed even after their cancellation.

- **A ring per drive**, with no limit of its own: slices now count until they complete, so the scheduler bounds it. The kernel's
  worker pool is per thread, not per ring, so its limit had to be lifted too.
- **A fixed 1/24 of the budget per drive** was rejected by arithmetic: it is 42 MiB, and 4,096 writers with four stripes each queue
  28 MiB per drive on average, so healthy drives would refuse requests. Half is reserved and half is shared. Waiting instead of
  refusing does not work, because a waiting write already holds its memory.
- **A timeout per operation** failed every drive of a cluster whose devices dropped to 64 KiB/s with 4 MiB in flight. It now runs
  only for the oldest operation.

On six real servers with two drives each, a cgroup stopped one loop device for 43 s. Its neighbour stayed up, and none of 4,064
reads and 101 writes took more than 0.11 s.

## Caps

`measure-capped-disks.sh` puts 24 servers on loop devices that a cgroup caps at 10 MiB/s. The kernel grants 1 MiB per 100 ms.
The rebuild used it within milliseconds, however shallow its queue, and every read waited for the next grant.

| Version (one run each, on a machine with a load average of 50 to 95) | Reader p50, healthy and rebuild, ms | p99, ms | Limit ratio |
| --- | --- | --- | --- |
| Before | 2.3, 63.8 | 11.4, 105.9 | 1.02 |
| 1. Pace at the throughput of any three stalls; confirm it by a probe after 0.5 s | 2.8, 3.6 | 19.0, 139.2 | 2.00 |
| 2. Require three cycles of equal throughput, with short slices; hold for 45 s | 2.6, 3.7 | 12.3, 117.9 | 1.12 |
| 3. Subtract the thread's own lateness; catch up after a stall | 2.5, 4.0 | 15.0, 139.2 | 0.91 |

The p99 shows no gain there. In a trace of version 2, the slow reads of the rebuild fell into five seconds in which the server's own
timers were up to 50 ms late. **On separate machines, version 3 gave a p99 of 18.3 ms healthy and 13.4 ms in the rebuild, a limit ratio of 0.80 and a
checkpoint ratio of 1.06** (one run). The p99 ratio had been 5.8.

Version 1 measured with slices as large as the allowance, and found 5.5 MiB/s for 10. Version 2 took a starved process for a cap of
1 MiB/s. Both lowered the rate after stalls that had nothing to do with it: a simulated device that pauses for 20% of the time ran at
0.69 and 0.57 of its bandwidth, of a possible 0.80. Catching up tells the cases apart, since only a real cap prevents it, and gives 0.72.

A cap cannot be known without reaching it, so the first saturation after a start costs readers about four stalls. Calibrating at
start-up was rejected, because caps change while a server runs.

The bucket is empty when the measurement ends, and a margin of 8% refills it slowly: in a trace, reads kept stalling for another 0.7 s. Background
transfers now pause for one cycle at that moment. The readers' p99 in the second second of the first restore fell from 21 and 40 ms to 2 ms (one run, on
reserved cores of a shared machine). The first second stays at 120 ms. Later stalls of up to 27 ms remain, probably because one 256 KiB read is a quarter of the
allowance.

In that run, readers' p99 during a restore was 461 and 737 ms. The first read of each file had the readers' class, connection and
piece length, so fair queueing at the server cannot separate them, and a flow per stream would still put a reader behind 85 others.
The client now fetches all of a stream in the read-ahead class.
