# The FUSE mount

Figures are from 24 servers on memory drives, on a 32-core virtual machine with an unrelated load average of 17 to 27.
Variants ran alternately, three times each. They rank the options and are no baseline.

## Path resolution is wake-ups

The kernel may cache neither entries nor attributes, because it would go on serving them while the daemon is paused. With
`default_permissions`, each path component then costs a GETATTR and a LOOKUP. The daemon answers from its cache on the
thread that read the request, and still `stat` of a six-component path took 0.8 ms. `cp -a` of 29,000 headers had not
finished after 200 s.

The next request of a system call follows within microseconds, so the daemon now polls for it before it sleeps:

| Poll period | `stat`, µs | Daemon CPU for the run, s |
| --- | --- | --- |
| none | 790, 734, 812 | 0.36, 0.32, 0.33 |
| **50 µs** | 240, 300, 269 | 0.27, 0.33, 0.28 |
| 100 µs | 263, 292, 276 | 0.29, 0.31, 0.30 |

I expected to trade CPU for latency, but sleeping and waking cost as much as the polling. Removing the requests themselves
needs kernel timeouts that end with the lease, and an invalidation before each recall is answered. That is not built.

Polling did not rescue `cp -a`, which was still unfinished after 280 s at a load average of up to 50. Under `strace`, three
quarters of its 10 ms per file are calls that wait for a commit: `utimensat`, which first commits the data, `openat` and
`fchmod`.

## Request size

The kernel pins at most 256 pages per request. With requests of 1 MiB, a call from an unaligned buffer is cut inside a
block, and block atomicity then depends on a hold with a timeout. With 1020 KiB and `max_pages` forced to 256, a call at an
aligned offset is cut only on block boundaries, but a 1 MiB call becomes two requests. Where `fs.fuse.max_pages_limit` is
above 256, the mount uses 1 MiB and 257 pages and has both.

For read-only `O_DIRECT` descriptors the mount at first left `direct_io` off, so that the kernel sent the parts of a call in
parallel. That returned wrong data (`audit.md`), and the client now prefetches the rest of the call instead.

| Variant | Stream, MiB/s | `O_DIRECT` 1 MiB, p50 µs | `O_DIRECT` 4 MiB, p50 µs |
| --- | --- | --- | --- |
| **1020 KiB** | 966, 849, 722 | 937, 872, 1613 | 2179, 1990, 2801 |
| 1 MiB | 786, 965, 707 | 897, 692, 1859 | 2408, 2113, 4620 |
| `direct_io` on every descriptor | 1186, 988, 753 | 790, 864, 1335 | 3031, 3358, 6848 |
| Replies of 256 KiB or more sent by worker threads | 930, 1013, 598 | 1171, 954, 1368 | 2932, 2113, 3227 |

The first and third rows run the same code for the stream, so they show the noise. The request size makes no difference
that stands out from it, and the safe size stays. Parallel parts gain a third or more at 4 MiB. Worker threads gained
nothing and used more CPU (1.06-1.27 s per GiB against 0.99-1.10), although copying and pinning for the reply were about 30%
of the daemon's profile. That deserves another trial on an idle machine.

## Calls that are cut inside a block

This was the first design, and remains as the fallback of [the second](split-calls.md).

A vectored call is also cut after 256 segments, and nothing in the request says so. Every request of 256 bytes or more that
ends inside a block is therefore reported as possibly continuing. The threshold was 4 KiB at first, because a hold delays
other mounts, and a `pwritev` of 4-byte segments tore a block at once. Reading `/proc/TID/syscall` would spare plain writes
the hold, but it takes a lock of the calling process on the event loop and needs ptrace rights, so I did not try it.

The test with two mounts and 3 MiB calls at offset 100 found a torn block at once. The reader held its cut block under a
write lease and then asked for the extents. That request queued behind the writer, which was waiting for the reader's lease,
until the hold timed out after 5 s. A lease holder's request for extents now bypasses that queue.

The parallel parts of an `O_DIRECT` read at offset 512 tore a block in three runs of three, because the second part ran before
the first had left its hold. Parts that meet inside a block now run in order.

## Mappings

| Kernel read-ahead | Cold sequential copy from a mapping, MB/s |
| --- | --- |
| 128 KiB, the default | 611, 419, 472 |
| **1 MiB** | 825, 627, 696 |
| 4 MiB | 1005, 730, 1185 |

A random page fault reads the whole window too, so the mount takes the smallest size that is well within 2x of `read()`. That
became 4 MiB once `read()` was faster (`throughput.md`).

## The kernel's cached size

Two answers came from the size that the kernel had cached, although another mount had extended the file. I read `fs/fuse` and
probed Linux 7.3 with a 30-line FUSE server that withholds chosen replies.

**`fstat` during an extending `ftruncate`.** The kernel returns the smaller of the reply's size and its cached size, and caches no
reply until the truncation ends. The source that I could find lacks that limit (the running kernel has an inode flag
`FUSE_I_GROWING` that it does not have either), so this rests on the probe: cached size 0x111, reply 0x4444.

| Before the reply | `fstat` |
| --- | --- |
| Nothing, or `FUSE_NOTIFY_INVAL_INODE` | 0x111 |
| An empty `FUSE_NOTIFY_STORE` at 0x4444, which the audit had tried | 0x111 |
| A `FUSE_NOTIFY_STORE` of the last byte | 0x4444 |

A real byte could overwrite a store to a mapped page. `fuse_notify_store` raises the size before it copies, so the mount passes a
null address and the copy fails. Raising only while a SETATTR is in progress leaves a race: the truncation can begin after the
reply, before the caller of `fstat` wakes up. Tracking what the kernel has cached fails too, because it discards replies silently.
So every GETATTR of a non-empty file that is open for writing or being truncated raises the size, from a worker thread.

**Asynchronous reads beyond the cached size cannot be fixed in a daemon.** With `direct_io`, `fuse_direct_read_iter` passes them to
`fuse_direct_IO`, which begins with `if (iov_iter_rw(iter) == READ && offset >= i_size) return 0`. No request precedes that, with or
without `FUSE_ASYNC_DIO`. The cached size would have to be large enough at all times:

- The true size cannot be pushed in time. Writers extend a file in their buffers, and a paused daemon pushes nothing.
- An overestimate can be pushed when a lease is recalled, but `lseek(SEEK_END)` returns the cached size after a refresh. The kernel
  discards that refresh if an asynchronous read completes meanwhile, and no notification lowers the size. Appending at such an offset
  would do more harm than a read that ends early.
- Without `direct_io` the kernel refreshes first, but then blocking reads return wrong data (`audit.md`).

## Smaller decisions

- A directory offset stands for a name, not an index, so `seekdir` survives removals. An open directory keeps the names that
  it has returned.
- Clearing set-user-id bits needs the mode, and reading it recalls other mounts' write leases. A check at a descriptor's first
  write missed a `chmod` on another mount. But a `chmod` recalls every write lease, and each grant carries the mode, so the
  holder of a lease knows it without a call.
- The mount stops reading `/dev/fuse` while 32 MiB of writes wait for memory. That bounds the daemon under thousands of
  writers, but the kernel has one queue, so other requests wait behind them. So did the second part of a cut call, until its
  hold timed out: 96 writers on slow drives tore a block. Holds are now postponed during that time. Writes that wait for a hold
  no longer count toward the 32 MiB, or they would keep postponing the timeout that they wait for.
