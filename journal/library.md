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
| `rename` gives `ESTALE` for a directory that the other mount has moved | Documented. The kernel must move its cached entry, tries the rename lock, and already holds it. Invalidating the old entry needs the old parent's lock, and a new generation number would break processes that are inside the directory. |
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
