# libdcfs and the Python package

## Threads and copies

`FileSystem` runs on one event loop, and applications call from many threads. A call is posted to the loop and waits, which
costs 13 to 19 µs for a cached `stat`. The loop returns references to its buffers, and the calling thread copies them. I chose
that over receiving into the caller's buffer, without building the latter: a hedged or cancelled request could still write
there after the call had returned, and bytes would arrive before their checksums were verified. The same rule makes the
asynchronous API simple. A buffer is written only inside the `dcfs_wait_for_reads` that reports it, so destroying a queue needs
no wait for the network.

## fork

`DataLoader` forks workers from a process that has usually read something already. The child has no loop thread, so a call on an
inherited object would wait for ever. Objects carry the fork generation of their process, and fail with `ECHILD` instead.

That is not enough for a *new* client in the child: a lock that another thread held at the fork, in the buffer pool, OpenSSL or
the logger, stays locked. The alternatives were to reset each such lock in the child, which cannot be done for other libraries'
locks, or to see to it that none is held. The handler before `fork` parks every loop between two turns, then takes the pool's
lock. The order matters, because a loop may need that lock to reach the end of its turn. The test forks 16 children while
three threads read. The same parking at `exit` keeps the loop out of OpenSSL while that is torn down.

Python hides the rest: a `Client` connects again, and a read-only file is reopened and its inode id compared. A writable file
is not, because a child that flushed its copy of the parent's buffer would write the data twice. Workers of `multiprocessing`
end with `_exit`, so a finalizer closes their sessions. A worker that leaves files open keeps its leases for up to 3 s.

## The differential test

The library repeats the kernel's path walk and permission checks, so the test that compares a mount with a local file system
runs on the library too, with one client for each of four users.

My first generator drew paths from four names without looking at the tree. It passed 40 seeds on the mount, and proved little:
in 2,400 calls no `link` succeeded, and one `getxattr` did. Drawing most paths from the existing tree found these at once:

| Finding | Outcome |
| --- | --- |
| `rename` gives `ESTALE` for a directory that the other mount has moved | Documented. The kernel must move its cached entry, tries the rename lock, and already holds it. Invalidating the old entry needs the old parent's lock, and a new generation number would break processes that are inside the directory. Fixed later with a second node id ([write-concurrency.md](write-concurrency.md)). |
| `fallocate` inside the file left the modification time | Fixed |
| Python's `open_raw` with `O_APPEND` started reading at the end | Fixed |

## Holds on small appends

Lowering the threshold for holds to 256 bytes ([fuse.md](fuse.md)) made each process that appends a short line wait for the
previous one's timeout. The kernel locks the inode for a whole append, though, so on one mount the next thread's request proves
that the call has ended. Appends of 300 bytes per second, three runs each, at a load average above 150 on 32 cores:

| Variant | One process | Eight on one mount | Eight on two mounts |
| --- | --- | --- | --- |
| Threshold 4 KiB, which tears | 2339, 7813, 15614 | 7527, 10039, 10510 | 1238, 1295, 3345 |
| Threshold 256 bytes | 4413, 14804, 15967 | 1146, 819, 1994 | 401, 583, 462 |
| **The same, ended by the next thread's request** | 2986, 18345, 7784 | 3030, 3833, 6644 | 2446, 1438, 2111 |

The rows were not run alternately, and the load varied between them.

The hold does not close the gap completely. The test for `pwritev` with 4-byte segments failed once more at a load average of
170. With the kernel's run-queue delay recorded for each call, 5 of 4,300 calls tore, and in each of them the writer and the
mount had waited 12 to 33 ms for a processor, beyond the hold's 10 ms. Before the fix, calls tore at shorter delays too. The
test now allows a torn block only after such a delay. Postponing the timeout while the thread is runnable would remove most of
these, and is not built.

## Timing the three interfaces

`tests/benchmark/interface_benchmark.py --file-mib 256`: 24 servers on memory drives, four streams, three alternating runs. The
32 cores had an unrelated load average of 150 to 330, so the figures only compare the interfaces. They predate the huge-page
buffers and `sendfile`.

| Operation | Mount | C | Python |
| --- | --- | --- | --- |
| streaming write, GB/s | 0.27, 0.34, 0.43 | 0.41, 0.56, 0.59 | 0.40, 0.62, 0.61 |
| streaming write, CPU-s/GB | 4.55, 3.66, 3.59 | 2.91, 2.99, 2.92 | 2.85, 2.79, 2.83 |
| streaming write, CPU-s/GB of the servers | 2.99, 2.25, 2.13 | 1.88, 1.88, 1.88 | 1.83, 1.82, 1.86 |
| streaming read, GB/s | 0.28, 0.33, 0.40 | 0.44, 0.65, 0.65 | 0.48, 0.83, 0.76 |
| streaming read, CPU-s/GB | 3.27, 2.93, 3.08 | 2.19, 2.04, 1.93 | 1.70, 1.89, 1.63 |
| streaming read, CPU-s/GB of the servers | 1.79, 1.47, 1.53 | 1.25, 1.17, 1.12 | 1.02, 1.15, 0.98 |
| one O_DIRECT read of 128 MiB, GB/s | 0.27, 0.30, 0.42 | 0.85, 1.22, 1.06 | 0.76, 0.88, 1.04 |
| create 4 KiB, durable, µs | 12883, 11994, 8556 | 9776, 7797, 7913 | 6383, 8307, 10098 |
| stat, cached, µs | 65, 67, 68 | 14, 15, 14 | 15, 11, 15 |
| open, read 4 KiB, close, µs | 499, 427, 397 | 345, 340, 292 | 486, 301, 323 |
| rename, µs | 3032, 4793, 2394 | 3706, 2921, 3241 | 2950, 3276, 3708 |
| unlink, µs | 2798, 3879, 2697 | 2896, 1601, 2384 | 2241, 2300, 2425 |
| list 2000 entries, µs | 40310, 47858, 45659 | 45382, 19767, 27165 | 27143, 41761, 25510 |
| write 4 KiB, sequential, µs | 15, 15, 16 | 12, 11, 12 | 11, 12, 12 |
| read 4 KiB, sequential, µs | 18, 19, 23 | 18, 16, 18 | 16, 13, 15 |
| read 4 KiB, random, µs | 234, 212, 246 | 223, 219, 215 | 213, 195, 164 |
| the same in a batch, each, µs | 1213, 276, 384 | 97, 95, 128 | 116, 78, 116 |

Python adds nothing that stands out from the noise. The worst gap of the library's own was one large `O_DIRECT` read, whose parts
of 4 MiB ran in turn: 0.63 and 0.63 GB/s from C, 0.51 and 0.69 from Python. The table has eight parts in flight.

Streaming reads miss the goal of 0.55 CPU-s/GB by a factor of three or more in these runs, and the servers alone spend twice the goal.
One later run, with servers that use `sendfile` and the same library, gave 1.63 from C and 1.41 from Python, of which the servers
spent 0.66 and 0.63, at a load average of 190. No run was made on an idle machine, or with huge-page buffers in the library.
