# Dropping the pages of a paused mount

## The problem

A load from a mapped page sends no request. After `SIGSTOP` of a mount for over 3 s, another client's write returned while the mapping showed the old byte, and the holder of
a lost lock could still store. After `SIGKILL` or `SIGTERM` the old bytes stayed for good. Five tests in `tests/cluster/test_supervisor.py` failed on 0.2.2.

| Option | Result |
| --- | --- |
| Abort the connection | `fuse_abort_conn` drops no page, and the mount would not survive a pause. Not built. |
| Another process invalidates each inode, on one thread for each | `invalidate_inode_pages2_range` stops at the first dirty or locked page, and a fault maps the later ones again. Not built. |
| That process also reads the requests, answers write-backs and passes everything on to the mount | It needs no thread for a page, but the mount would depend on it for each request after a pause. Not built. |
| **It invalidates 2 MiB at a time, and repeats a blocked range page by page** | One thread for each dirty page, up to 4,096. |

## Details that mattered

- The shared memory has ranges, not only inodes. A reader has up to 2,048 pages of read-ahead locked, which would use up the threads. The mount omits the reads that it knows of.
- Only open files count. A mount that reads through the page cache can have hundreds of GiB of closed files cached, and nobody can access those without an `OPEN`.
- The supervisor must not act while the mount runs. In an outage, the mount drops the pages itself and applications fault on them again, so each locked page would take a thread.
  The deadline is therefore always 0.2 s after the mount's last sign of life, or later.
- One deadline serves all shards. The sessions of a paused mount expire within 0.5 s of each other, and a lock on one shard can guard pages of another.
- The invalidation begins 1 s before the expiry, so a pause of about 1.5 s costs the open files their cached pages.
- The first version never looked at its child again, so after a `SIGKILL` of the supervisor the next pause left old bytes mapped. The mount now watches a pidfd and starts another on the same
  descriptors. Ending the mount instead would have failed its jobs for a fault that loses no state.
