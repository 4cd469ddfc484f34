# Ranges, assistants and the balancing of tasks

## Problem

On 240 machines, 216 of 239 workers were idle for the last 54 s of a 145 s rebuild. On one machine, one slow inbound link made a rebuild four
to five times its limit. A task stayed with the worker that had started it, a worker started eight tasks at once, and urgent tasks never moved.

## Design

| Choice | Why | Rejected |
| --- | --- | --- |
| The destination pushes a range, as one call whose reply has the pieces | It keeps every decision. The assistant has no state, a cancellation is a dropped call, and a late result needs no protocol. | The idle server pulls a range and stores the pieces: it needs leases on ranges, and a second path through the version check. |
| The manager assigns assistants in the heartbeat's reply | It already has every worker's progress, and can help a slow worker before any other is idle. | Random probes for idle servers: they find help only at the end, and open connections. |
| Four assistants or none | A decoded piece is 1 byte for 4.5 received, so four nearly fill the destination's link. The destination then stops its own fetches, which would take 4.5 times as much of that link. | A count by need: the help hides the need, so the count oscillates (not built). |
| Moves before assistants | An assisted piece costs 5.5 bytes on links instead of 4.5. A move of an unstarted task costs one Raft entry. | |
| Parity pieces stay on the destination's server, and go first | CRC32C does not commute with multiplication in GF(256), so no stored checksum verifies a computed parity piece. Doing them first leaves a tail that any server can share. | Two assistants for each parity piece doubles its reads. Algebraic signatures need a second read of every source. |
| A range is late only when nothing at all progresses | If the destination's link is the cause, a repetition adds 4.5 bytes for each late one. | A timeout for each range. |
| One interface, `RangeDecoder`, for threads and servers | A thread that runs repair streams is a third implementation. The task's own `StripeFetch` remains the only reader that may declare a stripe incomplete. | Ranges for the task's own fetches: a thread's window holds under three full-size stripes, so each range would be one stripe. |

## Measurements

Simulated time, on links and drives whose rates dcfs is not told: 24 servers at 2 MiB/s, 32 lost pieces of 128 KiB for each survivor, readers at 20%.
Each figure is the rebuild's time over the true limit, for seed 1 unless there are three.

    rebuild_benchmark --drive-size 100MiB --slow-servers 1 --slowdown 4 --slow-only-inbound

| Case | Release 0.5.3 | Ranges and moves alone, first version | With the tuning below, and [sources chosen by price](load-signal.md) |
| --- | --- | --- | --- |
| Even links | 1.49 | 1.47 | 1.39 |
| Even drives | 1.40 | 1.35 | 1.39 |
| One inbound link 4 times slower, long tasks | 5.36 | 2.10 | 1.29, 1.40, 1.32 |
| One inbound link turns 10 times slower, long tasks | 9.07 | 2.65 | 1.38, 1.38, 1.38 |
| Both directions of a link turn 10 times slower | 9.05 | 2.93 | 1.96 |
| Time without a spare piece after a second loss | 3.08 | 2.07 | 2.03 |
| Three drives and threads for each server | 1.54 | **1.63** | 1.49 |
| 80 servers, six inbound links 3 times slower | 3.83 | | 1.79 |

The last column's rows are of several commits during the tuning. In all of them, the last worker ends within 5% of the 90% mark, or 12% where a source is slow.

## What failed

- **Assistants for any worker that is 10% behind.** The stripes of a window end together, so half of the workers looked late in the first seconds, and kept their assistants.
  A worker now has two stripes of tolerance until the end nears, and returns its assistants once it is ahead.
- **Assistants alone for a slow link** left 2.10. The first window and the parity pieces still cross that link at 4.5 bytes each. Giving up started tasks with little progress gave 1.32.
- **Restarts only below a third of the mean rate**: 2.66 instead of 1.38 for the link that turns slow, because its assistants lift it to 0.45 of the mean.
  A required gain of 3 instead of 2 gave 2.35, 2.29, 2.34 instead of 2.18, 1.95, 2.08 with both directions slow (`--drive-size 1GiB`).
- **A larger window.** Minimum windows of 2, 4, 6 and 9 stripes gave 1.35, 1.39, 1.43 and 1.48 on links, and 1.39, 1.39, 1.51 and 1.66 on drives. With three drives, 3 stripes instead of 6 gave 1.56 instead of 1.49.
  [On 60 machines](time-breakdown-0.6.0.md) with four drives, 4 stripes instead of 8 halved the abandoned bytes. The minimum is now 4, or one for each drive, instead of 3 plus one for each drive.
- **Not counting a stripe that is being stored** against the window gained nothing after a second loss (2.09).
- **The limit on started tasks** costs nothing and gains no time: 2, 4 and 64 gave 1.32, 1.30 and 1.34 on links. It is 4, so that tasks end in turn and more can move.
- **An idle thread that got its next range only after the stores** was idle half of the time, because the stores wait on the busy thread: four threads were 1.8 times as fast as one.
  Wrong guess: that the ranges were too short. Longer ones changed nothing.
- **A pause of fixed length for a late assistant.** Once it ended, assistants whose calls still hung counted as help, so the worker fetched nothing until those timed out. A review found that.

## What remains

- With a slow source, the rebuild is bound by the sources, which no assistant changes. Its limit then depends on the choice between repair and decoding.
- Gentle tasks are still suspended during urgent ones. After a second loss, outbound links are 60 to 80% busy, and the limit does not count the piece that goes to the second destination.
- Even links are about 85% busy outbound, and the first and the last second are half idle.

## A changed test

`SlotReportTest.AProgressingTaskIsNotRestarted` had a worker with no progress for 4 s, and then a quarter of the mean rate. Its tasks now move, as intended: they end in 2 s elsewhere instead of 15 s.
`ATaskIsNotRestartedIfRepeatingItsStripesCostsMore` replaces it, and `TaskBalancerTest` covers both sides of the rate's and of the gain's threshold.
`IsNearTheLimitWithOneSlowSurvivorOfEleven`, the expected failure of O20, now expects a miss in any of four seeds, because one seed's ratio varies from 1.07 to 1.28 with the order of events.
