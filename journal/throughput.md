# The speed of the bulk data path

## Problem

One stream read and wrote about 0.9 GB/s through a mount, on one client thread, and a reading mount took 667 MiB with a cache
of 384 MiB.

All figures are from `dcfs bench throughput` with 24 servers on memory drives, on a 32-core virtual machine whose **load
average from other work was 90 to 300**. Rates rank variants that ran alternately, and are no baseline. CPU time is steadier,
but contention for caches and memory raises it too.

## Where the time went

`perf`, four streams of 1 GiB, in CPU-s/GB:

| Read | | Write | |
| --- | --- | --- | --- |
| Server: `preadv` | 0.20 | Mount: the kernel's copy from the application, encoding, checksums | about 0.45 |
| Server: `sendmsg`, with clearing the socket's new pages | 0.25 | Mount: `sendmsg` | 0.38 |
| Mount: `recvmsg` | 0.18 | Server: `recvmsg` | 0.19 |
| Mount: page faults, from filling the cache | 0.25 | Server: checksums | 0.05 |
| Mount: checksums | 0.06 | Server: `pwritev` | 0.19 to 0.42 |
| Mount: the kernel's copy to the application | about 0.25 | | |

A read copied each byte four times and now does twice. A write copies it four times, three of them with parity. I had
expected wake-ups to matter more: streams cause 2 to 5 per MB, before and after, and `epoll_wait` was under 5% of the profile.

## What each change gains

Each row adds one change to the row above. Four streams of 768 MiB on 8 cores, three alternating runs.

| | Four mounts, GB/s | CPU-s/GB | One stream, GB/s | CPU-s/GB | RSS, MiB |
| --- | --- | --- | --- | --- | --- |
| Before | 1.94, 2.07, 2.21 | 1.71, 1.81, 1.90 | 0.64, 0.71, 0.76 | 1.69, 1.72, 2.03 | 668 |
| A best-fit pool of huge pages | 1.80, 1.94, 2.05 | 1.96, 2.01, 2.10 | 1.03, 1.16, 1.23 | 1.17, 1.21, 1.32 | 412 |
| Early eviction of streamed data | 2.69, 2.93, 3.07 | 1.33, 1.37, 1.62 | 0.93, 1.00, 1.09 | 1.31, 1.32, 1.45 | 74 |
| Three transfer threads | 3.90, 3.90, 4.10 | 1.48, 1.49, 1.52 | 1.89, 2.01, 2.78 | 0.97, 1.26, 1.39 | 109 |
| `sendfile` from memory drives | 4.33, 5.73, 5.77 | 0.77, 1.06, 1.07 | 1.44, 1.99, 2.28 | 0.74, 1.02, 1.06 | 109 |

Writes stayed at 1.3 to 1.7 GB/s and 2.0 to 2.7 CPU-s/GB in all five rows: none of these changes removes a copy from them.

**The pool.** Free lists by size class kept 256 MiB that no other size could use, which explains the excess RSS. One
coalescing allocator needs no share of `memory_limit`, because it grows only when the live buffers do.

**Huge pages are a trade-off in this virtual machine.** The host takes back large free blocks, so the first touch of a huge page
can cost 2.4 CPU-s/GB, while small pages come from memory that other processes have just freed. With 16 new mounts and files of
256 MiB, two runs each, in CPU-s/GB:

| | Write, the first workload | Read | One stream |
| --- | --- | --- | --- |
| Huge pages | 6.26, 6.27 | 1.61, 1.79 | 1.31, 1.61 |
| Small pages | 3.61, 3.75 | 2.01, 2.19 | 1.68, 1.70 |

The loss is paid once per process, on about 150 MiB, and the gain on every byte. I first kept huge pages for that reason, but they
made a first checkpoint slower than Ceph's, and their gain for reads depended on the earlier workload having left such pages
behind. The pool now starts with small pages, and asks for huge ones after it has served 8 GiB. That transition is not measured.

**Early eviction** first made three readers of one file on one mount fetch 1.12x its size, which a test caught: the allowance
grows only after a miss. It now applies only to a file with one handle. The remaining cost is that the second pass over a
large file is fetched again.

**Transfer threads.** Three designs were compared by reasoning. Handing single `recvmsg` calls to workers costs two wake-ups
for each partial read. A proxy at the level of connections leaves the checksums on the executor, after the data has left the
receiving core's cache. Running the whole call and its verification on a thread with its own endpoint has neither cost, and
leaves hedging, retries and the simulator unchanged.

**`sendfile`** applies only to drives on tmpfs and to plain-text client reads; a disk already reads by DMA. The socket refers to
the drive's pages until the client has received them, and nothing tells the server when that is. If a piece is deleted and its
space reused meanwhile, the client sees a checksum error instead of a missing piece, and both make it fetch the extents again.

**Replies from worker threads** are used only while several reads are in progress, so that a mount's copies are not limited to
one core. Their gain by itself was not measured.

## Thousands of writers on one file

4,096 writers of 512 KiB each on 16 mounts wrote 0.09 GB/s, at 20 CPU-s/GB on the servers, mostly in Raft and the shard. Reading
the code gave three causes:

1. The kernel asks for the attributes at every `open`, which recalls every write lease on the file. The request is the same as
   that of `stat`. The benchmark now opens the file collectively, as MPI-IO does; staggered opens remain slow.
2. A recall reaches to the end of the lease, so it takes the ranges of the holder's other writers and forces a flush.
3. A mount acquires one lease at a time for a file, and each costs a recall and two Raft commits.

The commit "Recall only the conflicting part of a write lease" addresses the second: the holder extends its release only up to
its next uncommitted write. With 2,048 writers on 8 mounts, a first version that also released the holder's other, clean leases
wrote 0.09 GB/s, and the committed one 0.13, one run each and at different loads. That does not justify a protocol change that
the fault simulation has not run, so it is reverted. The third cause is the one to remove first.

## Failures of measurement

- The first profile was half TLS handshakes. The benchmark restarted the servers to preallocate their drives, and every
  server then connected to every other to reconcile. It now allocates the files while the servers run.
- With drives of 1.6 times the file bytes, 16 writers of 256 MiB got `ENOSPC`. I did not establish why, and suspect the
  space credit that the mounts hold. The benchmark now uses 2.5 times. The cause is in
  [write-concurrency.md](write-concurrency.md).
