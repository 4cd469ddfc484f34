# Calls that the kernel cuts inside a block

## Problem

P2 promises that each aligned 4 KiB block is all old or all new. The kernel cuts a call after 1020 KiB or 256 segments, and a
request does not say whether it is the last. The first design [held the block](fuse.md#calls-that-are-cut-inside-a-block) until the
thread's next request or a timeout. It tore blocks in three ways:

| Case | Cause |
| --- | --- |
| A thread stalls between two requests | The hold ended after 10 to 200 ms. |
| A synchronous write is slow | The hold ended after 5 s even while its request was being served. |
| A client fails during a synchronous write | Each request had to be durable, because it might be the last, and so was its half block. |

The second is the probable cause of seeds 4397, 5209, 7164 and 16267 of [the sweep](fault-sweep.md). I did not replay them.
`AHoldLastsWhileASynchronousRequestWaitsForSlowDrives` tears a block with the 5 s timeout, and passes without it.

## Options

| Option | Verdict |
| --- | --- |
| Hold while `/proc` shows the thread runnable | Fixes descheduling only, and everybody waits for the stalled thread. Kept as the fallback. |
| Compare the call counters in `/proc/TID/io` | Tells afterwards that a call has ended. A synchronous write must know before it replies. Not built. |
| Reply with a short count at the block boundary | The kernel ends the call there, and many programs mishandle that. Not built. |
| Raise `fs.fuse.max_pages_limit` | A global setting, which only moves the cut. Not built. |
| **Read the call's arguments from `/proc/TID/syscall`** | Exact, and known before the reply. |

With exact knowledge no lock is needed. A write that has not returned may stay invisible, so the bytes of its cut block wait in the
handle. A read may return any state during its call, so it keeps the rest of its cut block. Only appends still hold.

I had rejected that file earlier because reading it takes the caller's `exec_update_lock`. But a thread that sleeps in a synchronous
request cannot be inside `execve`. Only `O_DIRECT` requests can be asynchronous, and those are inspected on a worker, as are the vectors
of a call, which need the caller's `mmap_lock`.

The tests force the delay with a buffer whose later pages map a file on a paused mount. All nine failed before the change.

The arguments alone were not enough. A review found that a call also ends early at a bad address and at `RLIMIT_FSIZE`, which left
a stale copy or unwritten bytes in the handle. The mount now checks the limit, and the memory map if the next part starts in a new page.

## Cost

Median µs in three alternating runs, on a host with a load average above 100. The aligned rows run unchanged code and show the noise.

| Call | Holds | Inspection |
| --- | --- | --- |
| Cached read of 1,000 bytes | 30, 28, 12 | 50, 53, 22 |
| Cached read of 4 KiB, aligned | 30, 29, 14 | 42, 40, 14 |
| Write of 1,000 bytes | 30, 24, 15 | 73, 82, 23 |
| Write of 4 KiB, aligned | 29, 24, 12 | 29, 35, 15 |
| Write of 4 MiB at offset 100 | 2,017, 2,755, 1,936 | 2,543, 3,503, 1,926 |
| Write of 1,000 bytes, then read on another mount | 29,723, 31,590, 29,869 | 6,073, 9,654, 7,831 |

An unaligned request costs about 9 µs more in the quietest run. Shared unaligned data is 3 to 5 times faster, because a whole call no
longer leaves a hold to time out. With every long request inspected on a worker, the 4 MiB write took twice as long as with holds.

## What remains

A call through `io_uring`, `io_submit` or `splice`, or of a process that the mount may not trace, shows no arguments. Its hold
outlasts descheduling, but not a crash of the client, the loss of its lease, or the death of the thread. The simulation draws
such calls too, but never as synchronous writes: no design without the call's length can make those both durable and atomic.

## One mechanism

Inspected calls first kept their cut blocks in the handle, and the others in holds with their own splitting, timers and data, all
inside the client. The two differ only in whether the call may already have returned. So `fuse/split_io_tracker` now has one record, which
also owns a range hold in that case, and the client offers only that hold and the steps of a write. The line count did not fall. Five
duration constants went, and so did the client's knowledge of threads' states.

The client used to end write holds itself: at a close, at a disconnection and before a buffered attribute change. The first two
are now done by the owner of the hold, and the third waits for it instead of tearing its block.

## Changes to the checks

The history check no longer excuses the half block of a failed synchronous write, and the test of tiny segments no longer excuses a
descheduled thread. A review by someone other than their author found both stricter, and accepted them.
