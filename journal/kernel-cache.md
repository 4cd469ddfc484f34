# The kernel's caches under the leases

Figures are from 12 servers on memory drives, on a 32-core machine with an unrelated load average of 90 to 115. They rank
the options and are no results. "Not built" means rejected from the kernel's source.

## The problem

Twenty small programs got wrong answers or lost data on two healthy mounts. Nearly all had one of two causes: the kernel used
pages, or a size, that no lease covered. [The bytewise merge](dependency-review.md) of write-backs could not be made exact,
because the kernel reports dirty pages and not stores.

## Pages

A page that the kernel could dirty is read under a write lease, any other under a read lease, and both are invalidated before
their lease ends. The difficulty is that an invalidation waits for page locks, and a READ holds them.

| A READ arrives inside an invalidation | Result |
| --- | --- |
| Let it wait for the next lease | Deadlock: that lease waits for the recall. Not built. |
| Serve it under the old lease and invalidate again | A thread that spins on the page keeps the lease for ever. Not built. |
| Fail it | Harmless for read-ahead, but `SIGBUS` with `MADV_RANDOM`. Not built. |
| **Take it as proof that those pages are gone**, and invalidate both sides anew | No timeout, but it needs a thread pool that grows. |

Read-only mappings could have fallen back to write leases on a contended file. But then they keep each other from ever getting a
read lease again, so they demand one instead.

A killed daemon with a thread inside a notification can never exit: the call keeps `/dev/fuse` open and waits for a reply.
Hence the separate descriptor tables and the drain process.

The price of exactness is paid by mounts that only read a file mapped read-write. One run each, on a 128 MiB file, giving the
range over 8 mounts:

| | Merge, `r+` | Leases, `r+` | Leases, `r` |
| --- | --- | --- | --- |
| One scan, s | 0.32 to 0.94 | 0.41 to 4.74 | 0.30 to 0.69 |
| Random 4 KiB samples per second | 20,600 to 67,700 | **29 to 36** | 19,700 to 37,700 |

A single mount is unaffected (62,000 samples per second). I found no way around this: `fuse_page_mkwrite` sends no request.

## Sizes

| Option | Result |
| --- | --- |
| Fetch the size after a recall | A writer with a lease extends the file without another recall. Not built. |
| Commit every extension of a file that is open elsewhere | A stripe for each line under `tail -f`. Not built. |
| **Announce the size through the leader, without a commit** | One round trip for each extending call |
| The same, but write-only descriptors do not watch | Free for shared checkpoints, but an io_uring `RWF_APPEND` would overwrite synced appends without any race. Not built. |

| | Before | After |
| --- | --- | --- |
| Append of 100 bytes, median µs | 35, 61, 62 | 65, 66, 65 |
| The same with the file open on another mount, mean µs, one run | 79 | 751 |
| Write of 4 KiB, median µs | 40, 40, 63 | 39, 61, 64 |
| One stream, MiB/s | 694, 635, 384 | 741, 498, 674 |
| 8 mounts extend one file, a segment each, MiB/s | 1023, 817, 874 | 423, 353, 352 |
| The same, interleaved by 1 MiB | 399, 446, 440 | 266, 217, 253 |

The builds differ in other ways too. To isolate the announcements, the new build wrote the shared file with its size set
first, alternately with an empty one: 757 to 1,688 against 453 to 550 MiB/s for segments, and 420 to 488 against 246 to 255
interleaved. A round grows with the number of watchers, and was not measured beyond 8.

The inspection of `/proc/TID/syscall` for `RWF_APPEND` on every extending write does not stand out from this noise.

## What went wrong

- I first lowered the size under the same mutex as raises. The kernel ignores attributes during its own truncation, whose reply
  waited for that mutex. Suspending the lowering during the request deadlocked again, because the kernel goes on ignoring them after
  the reply, while it waits for a page. Lowering now continues in the background after eight attempts.
- Linux 6.12 writes back copies, and an invalidation does not wait for them. A barrier in the request queue was not enough: under
  QEMU, 5 of 40 runs of the test with counters and truncations ended with `EIO`, because `fuse_set_nowrite` keeps the copy out of
  that queue. The invalidation now also waits for the inode's lock. Then 69 of 70 runs passed; in the other, the
  mount was fenced, which is a different error. Linux 7.3 never showed it.
- A cluster inside an emulated guest timed out at this load. With the servers outside and only the mounts inside, the programs
  gave the right answers on 6.1 and 6.12, except for 6.1's `ENODEV` on writable shared mappings.

## Lowering a size with `SETATTR`

The kernel never discards the reply to `SETATTR`, so one `utimensat` by the mount on its own file might replace the eight attempts with `statx` and the delays of other requests.
A prototype answered that request without changing anything. Two mounts then truncated one file in a loop for 12 s, one run each:

| | Completed calls | Longest call |
| --- | --- | --- |
| `SETATTR` | 3 | Deadlock |
| `statx` | 2,254 | 0.12 s |

`SETATTR` needs the inode's lock. Each truncation holds it while it waits for the other mount to lower its size, so that design would need the same background continuation. A read-only mount
refuses the call altogether. It was dropped.

The case that remained on a running mount was a stream of local writes, each of which spoils an attempt: `FIONREAD` gave the old size after 3 of 200 remote truncations. I had assumed that
a delayed write would spoil the attempts too, but only its completion does. With writes delayed like direct reads, none of 1,400 was wrong:
`test_the_cached_size_follows_a_truncation_beside_local_writers`.

## Keeping pages across opens

`FOPEN_KEEP_CACHE` is safe once recalls reach the kernel, but each `mmap` of a `direct_io` descriptor drops the pages anyway.
Without `direct_io`, a stream costs a further copy. So only a file that was mapped, and has not changed since,
is opened without it.

| Batch of 32 samples from 400 MiB, ms | Before | After | Local disk |
| --- | --- | --- | --- |
| A new mapping for each batch, first pass | 191 | 25 | |
| The same, warm | 165 | 2.4 | 0.9 |
| One mapping, and an `open` for each batch | 166 | 2.3 | |

That misses the goal of 2x. The last row suggests that the rest is the requests of `open`, two for each path component.

## Killed processes

An exit sends a FLUSH for each descriptor, and each waited 25 s in an outage. Answering those of a killed thread at once would
release its locks only after its parent has seen it die, also on a healthy cluster. So operations are cancelled only after 1 s, and
the thread's further ones at once. A process with four unsynced files now exits in 2 s.
