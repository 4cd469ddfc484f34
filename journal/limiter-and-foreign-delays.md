# The limiter of cores, and delays that a rebuild does not cause

## Problem

On a machine whose healthy p99 was 2.3 ms, `dcfs bench full-server` rebuilt 0.20 GB/s with 6 of 10 cores idle. `BackgroundLimiter` yields for any delay above 0.5 ms.
**The cause is confirmed, one fix failed, and the limiter is unchanged.** It is O40, and `BackgroundLimiterKnownIssueTest` is its expected failure.

## The attempt

Less work can shorten only the time for which a thread runs or waits for a core. So the attempt bounded each delay by the growth of the thread's
processor time plus its time in the run queue, from `/proc/thread-self/schedstat`, sampled every 250 us. It is the branch `cpu-limiter` (3e36748a).

A deterministic model of one executor, with steps of 100 us and stalls of 2 ms on average, gave the rebuild these shares of the time that was not stolen:

| Model | In use | The attempt |
| --- | --- | --- |
| No delays | 0.97 | 0.97 |
| 2%; 10%; 50% stolen | 0.26; 0.11; 0.09 | 0.97; 0.97; 0.98 |
| 2% of wake-ups take 3 ms | 0.08 | 0.97 |
| The core is contended above a share of 0.3 | 0.23 | 0.23 |
| 10%; 50% stolen, and a read takes 3 ms on its link | 0.80; 0.54 | 0.99; 1.00 |
| The same with 31 ms, which is 256 KiB at 8 MiB/s | 1.00; 1.00 | 1.00; 1.00 |

By the last row, **the limiter probably did not throttle the run on 240 machines**, provided that their links' rates were estimated correctly.

## Measurements

Three alternating runs each, on an otherwise idle 32-core AMD EPYC virtual machine. The host took about 480 CPU-s from the attempt's second run, marked *, and under 3 from each other one.

    dcfs bench full-server --servers 24 --clients 500 --warm-up 3500ms --duration 3s --connect-timeout 2s --mode MODE --cores N --task-stripes S
    taskset -c 0-7 dcfs bench ride-through --servers 12 --drives 4 --drive-bandwidth 0 --read-rate 512MiB --bytes-per-server 768MiB \
        --checkpoint-size 128MiB --healthy-duration 5s --grace-period 3s

"Paused" stops the server with SIGSTOP for 2 ms, at exponential intervals of 40 ms on average. That only stands for stolen time, since it stops all threads together.

| Mode, cores, stripes | In use (df3bba18): GB/s | Its p99 increase, ms | The attempt: GB/s | Its p99 increase, ms |
| --- | --- | --- | --- | --- |
| Fair, 10, 128 | 0.48, 0.93, 0.66 | -0.1, 0.2, 0.6 | 0.85, 0.04*, 0.95 | 0.1, 27*, 0.1 |
| Fair, 20, 128 | 1.38, 1.50, 1.48 | 0.5, 0.5, 0.3 | 1.41, 0.08*, 1.58 | 0.9, overloaded*, 1.0 |
| Relay, 10, 32 | 0.55, 0.61, 0.53 | 0.9, 1.2, 1.2 | 0.57, 0.04*, 0.52 | 0.9, 153*, 1.1 |
| Fair, 10, 32, paused | 0.10, 0.11, 0.11 | -0.3, 0.0, -0.2 | 0.11, 0.07*, 0.10 | -0.3, -2.8*, -0.4 |

| Shared cores | In use | The attempt |
| --- | --- | --- |
| Rebuild, s | 7.6, 6.6, 7.9 | 7.3, 11.4*, 7.8 |
| p99 ratio; no run was valid | 2.3, 1.8, 2.3 | 2.4, 4.9*, 2.4 |

With the limiter in use, a rebuilt GB cost 7.4 to 7.7, 8.8 to 9.7 and 9.6 to 10.3 CPU-s in the first three rows. A second series repeated the paused row:

| Paused | GB/s | Busy cores | p99, ms: healthy; rebuild |
| --- | --- | --- | --- |
| The attempt | 0.12, 0.11, 0.10 | 3.8 to 4.0 | 3.4 to 3.6; 3.2 to 3.4 |
| No limiter (ceb6c0d3) | 1.05, 1.04, 0.93 | 9.2 to 9.3 | 3.4 to 3.8; 5.2 to 5.6 |

## Conclusion

Pauses of 5% of the time cost nine tenths of the rebuild's speed, and the limiter alone causes that. The attempt passes the model, and gains nothing with real pauses or
real stolen time, so it was not merged. I had assumed that a foreign stall leaves no trace in the run queue. Probably the threads that resume together, with a backlog of reads,
do wait there, and the limiter counts that. This was not isolated.

The next attempt needs a model with several threads on shared cores. It could ignore the delays that follow a foreign stall, or calibrate the tolerated delay while no rebuild runs.
The second was not built, because an idle thread sees too few of its own delays, and on shared cores the other servers' rebuilds would raise its baseline.
