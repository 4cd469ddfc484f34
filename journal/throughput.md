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

## The write path, and a second pass over reads

Sixteen writers were no faster than in the first version. `perf` of 8.6 GB on the shared machine gave, in CPU seconds of 23.5:

| Mount | | Servers | |
| --- | --- | --- | --- |
| The kernel's copy from the application, with page faults | about 3.3 | `recvmsg` | 2.6 |
| Coding; checksums | 1.5; 0.7 | `pwritev`, of which the copy is 0.95 | 2.3 |
| `sendmsg`, of which copying and clearing pages are 2.3 | 4.2 | Checksums | 0.6 |
| TLS handshakes | 0.8 | TLS handshakes; shards and Raft | 0.8; 1.3 |

The variants below ran alternately, twice each, on 20 cores of an idle AMD EPYC **without AVX-512 or GFNI**, with 16 files of 1 GiB
and the drives in a tmpfs with huge pages. The first two rows therefore run the same code, and show the noise.

| Sixteen writers | GB/s | CPU-s/GB | Kept |
| --- | --- | --- | --- |
| Before | 4.24, 4.23 | 4.08, 4.08 | |
| With GFNI, where available | 4.29, 4.14 | 4.01, 4.17 | Yes |
| And `vmsplice` | 5.13, 4.71 | 3.31, 3.62 | Yes |
| And one commit per 50 ms | 4.94, 4.30 | 3.45, 3.99 | No |
| That, with a fixed window of 24 MiB | 4.80, 4.63 | 3.51, 3.66 | No |
| That, with one transfer thread instead | 4.95, 4.69 | 3.41, 3.63 | No |
| That, with pages collapsed after two uses instead | 3.60, 4.14 | 4.29, 3.75 | No |

**GFNI.** On a processor that has it, encoding cold stripes with their checksums took 0.19 CPU-s/GB with ISA-L 2.30, 0.12 with the new
kernel, and 0.11 with the checksums before the coding, because they read sequentially. Software prefetching of the next one or two
blocks was slower. These are the steadiest series on a loaded machine; others varied by 40%.

**`vmsplice`.** `MSG_ZEROCOPY` copies on loopback, and I did not try it. The socket refers to the pages until the peer has read them,
and only the response shows that. Releasing them at a cancellation would be safe for the piece, which has checksums, but could put
another buffer's contents on a plain-text connection. So the connection keeps them, outside `memory_limit`, at most as many as the
sockets' buffers take. Responses are still copied.

**Fewer commits** should have saved most of the shards' 0.15 CPU-s/GB, and measured worse. I suspect that the stored stripes keep their
buffers longer, so that new ones are colder. **A smaller window** did not make the buffers warm enough to matter.

**Huge pages.** The advice after 8 GiB, described above, left resident pages to `khugepaged`. Pinning small pages, in the FUSE copy and
in `vmsplice`, was 0.15 CPU-s/GB. Huge pages from the start cost 5.0 CPU-s/GB instead of 2.5 where the host had to provide them. The pool
now times the fault of each new huge page, about 0.15 ms when the memory is there, and takes small pages for 32 MiB after a slow one. A
page that has been reused 32 times is collapsed. The benchmark now touches free memory first, for every file system.

| On the shared machine, 512 MiB, load average 90 | Write, CPU-s/GB | Read, CPU-s/GB |
| --- | --- | --- |
| Touched memory, small pages | 2.55, 2.30 | 1.44, 1.28 |
| **Touched memory, timed huge pages** | 1.94, 2.11 | 1.30, 1.27 |
| Untouched memory, timed huge pages | 2.53, 2.40 | 1.34, 1.39 |

| One read stream, idle machine | GB/s | CPU-s/GB | Kept |
| --- | --- | --- | --- |
| Before | 1.64, 1.52 | 1.20, 1.36 | |
| Pages collapsed after 32 uses | 1.94, 1.78 | 1.05, 1.10 | Yes |
| And loading the next request's data into the core's cache after each reply | 1.74, 1.78 | 1.19, 1.15 | No |
| That, with read-ahead of at most 16 MiB | 1.85, 1.57 | 1.11, 1.30 | No |
| That, with 500 µs of polling instead | 2.12, 1.90 | 1.15, 1.28 | While half the cores are idle |

Read-ahead of at most 16 MiB gave sixteen readers 6% more in both runs, which is within the noise. Slow drives need the larger window.

**Mappings** read 0.88 GB/s with a kernel read-ahead of 1 MiB, 1.72 with 4 MiB and 1.48 with 16 MiB, one run each, the last two with smaller
windows in the client. Most of the cost is the kernel's allocation of the page cache on the faulting thread. The workload now lets each file
reuse the pages of the one before.

**Long `O_DIRECT` calls** on the transfer threads: calls of 128 MiB read 0.92, 1.15 and 1.01 GB/s instead of 0.71, 0.74 and 0.83, at a load
average of 150. Calls of 4 MiB did not change. The gain of transfer threads in libdcfs was not measured by itself.

**Together**, in three alternating runs on an idle machine without GFNI. Only the later benchmark touches free memory first.

| | Before | After |
| --- | --- | --- |
| Write, GB/s; CPU-s/GB | 5.01, 5.23, 4.68; 3.28, 3.36, 3.66 | 5.46, 5.70, 5.97; 2.93, 2.81, 2.79 |
| Read, GB/s; CPU-s/GB | 9.97, 10.76, 9.79; 1.51, 1.42, 1.56 | 10.42, 10.25, 10.23; 1.47, 1.47, 1.47 |
| One stream, GB/s | 1.70, 1.81, 2.01 | 2.22, 1.97, 2.12 |
| Random 128 KiB, p50; p99 ms | 0.52, 0.48, 0.51; 1.68, 1.43, 1.74 | **0.71, 0.70, 0.73; 2.08, 3.02, 1.95** |

Random reads got worse. I suspect the long polling, which I had expected to help them: it also runs while the mount waits for a server,
which the kernel may wake on the same core. Drives in huge pages made no difference in one run on that machine.

**The long polling is reverted** (commit "Stop polling through large transfers"), but it explains only a part of that. Three alternating
runs of `read-one random --file-size 256MiB` on 20 cores of another idle machine:

| | With it | Without it |
| --- | --- | --- |
| Random 128 KiB, p50 ms | 1.05, 1.09, 1.08 | 0.95, 0.84, 0.98 |
| The same, p99 ms | 2.10, 2.17, 2.15 | 2.40, 1.78, 2.11 |
| The same, CPU-s/GB | 14.4, 14.9, 14.6 | 12.5, 11.0, 12.6 |
| One stream, GB/s | 2.09, 2.27, 2.34 | 2.15, 2.30, 2.06 |

The median and the processor time improve. The p99 and the single stream do not change beyond their spread, so the cause of the worse p99
is not established. The earlier code was not run on this machine. One run with files of 1 GiB there, with the polling, wrote 6.84 GB/s
at 2.04 CPU-s/GB and read 13.74 GB/s at 1.21; five more were ended by a timeout that I had set too short.

**Not built.** FUSE over io_uring is off by default in this kernel, and absent from Debian 12's. Receiving straight into a mapped memory
drive would save one copy that a real disk does not make. TLS session resumption could save up to 0.1 CPU-s/GB in runs as short as these. A
server still has one data thread.

The rejected variants are switches of a few lines each in the commit "Keep the rejected variants of the data path in the history".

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
