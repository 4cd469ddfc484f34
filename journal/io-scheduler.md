# The I/O scheduler

## Problem

During a rebuild, a 50 MiB/s drive should be 100% busy, while the p99 of 128 KiB client reads (2.5 ms of service) rises by
well under 1.5x. The device is first in, first out, so a read waits for whatever was already submitted: one 1 MiB piece is
20 ms. The scheduler is not told the device's rate, and must also suit a device that is 100 times faster.

## Design

- The **quantum** is 0.5 ms of measured bandwidth, or twice the measured completion latency if that is longer. Everything
  below client reads is cut into quanta, and about two are on the device: one in service, and one that covers the timer.
- **Bandwidth** is bytes per busy time. **Latency** comes from a probe: at most every 100 ms, and only while requests queue,
  the device drains and one 16 KiB slice runs alone. Without it, a window of "1 ms of measured bandwidth" would shrink to
  its minimum on any device whose latency exceeds 1 ms.
- **Shares** under saturation: read-ahead 10%, writes 15%, urgent rebuild 50%, gentle rebuild 5%, maintenance 2%, reads
  the other 18%. Idle
  capacity that a class used counts against its share for 50 ms, so a short burst of reads is not interleaved with
  guaranteed slices. With saturating readers, a gentle rebuild therefore takes at most 20 times its unloaded time.

## What was tried

Simulator, `simulation_runtime_test --gtest_filter='IoScheduler*'`: 60 s of Poisson reads at 20% of 50 MiB/s beside a
saturating rebuild. Completions are noticed 50 us late, plus an exponential delay with a mean of 50 us (normal) or 500 us
(slow timers). The last column is a 200 MiB/s device with 20 ms of latency and only writes.

| Version | Normal: utilization, p99 | Slow timers: utilization, p99 | 20 ms latency: utilization |
| --- | --- | --- | --- |
| 1. Reads cut into quanta too; the probe is a full slice; minimum of two probes | 0.998, 6.06 to 6.77 ms | 0.777, 7.11 to 10.28 ms | 0.128 |
| 2. Reads cut in two, with a window of 8 quanta; 16 KiB probe; moving average | 0.998, 6.14 to 6.61 ms | 0.906, 6.96 to 7.56 ms | 0.844 |
| 3. Quantum of 2 latencies instead of 1.5; a probe per 64 quanta instead of 32 | 0.998, 6.14 to 6.61 ms | 0.945, 6.81 to 8.07 ms | 0.871 |

The changes within a row were measured only together. Version 3 is in use. With reads at 50%, it gives a utilization of
0.998 and a p99 of 10.29 to 10.85 ms.

Version 1 had two wrong guesses. Its probe subtracted the slice's service time, computed from the bandwidth estimate. While
latency was the limit, that service time equalled the quantum, so the correction cancelled the growth that it should have
caused. And one window for all classes was simple, but every late timer then stalled a read between its slices.

A read is still cut once, one quantum before its end. Unsplit, the next background slice would have to be submitted either
at the read's start, ahead of the next read, or at its completion, after an idle gap.

## On real files

`drive_benchmark rebuild PATH`, 10 s per figure, two runs, on 32 AMD EPYC cores that other jobs overloaded (load average up
to 47). The figures are noisy: some healthy ones are the worse ones.

| File system, read load | p99 healthy | p99 during the rebuild | Utilization |
| --- | --- | --- | --- |
| tmpfs, 20% | 8.8, 9.0 ms | 6.7, 10.2 ms | 0.999, 0.984 |
| tmpfs, 50% | 11.1, 11.0 ms | 13.3, 12.0 ms | 0.991, 0.997 |
| ext4, 20% | 7.3, 7.7 ms | 7.3, 7.4 ms | 0.984, 0.988 |
| ext4, 50% | 11.8, 11.0 ms | 16.8, 11.7 ms | 0.981, 0.990 |

## Limits

An operation costs its bytes, but at least a fixed 8 KiB. Reads and writes share one bandwidth estimate.
