# Round trips of small files

`cp -a` and `tar` committed a file's writes and then changed its times in a second Raft round. A cold read asked for the extents after its lookup, and each listing asked the shard.

Medians and ranges of five interleaved batches, with 12 servers on 32 cores at a load average of 70. The noise is large: `unlink`, which the last column does not change, differs by 1.3 times.
The three changes were timed together, and each row names the one on its path.

| Call | Before | With [directory timeouts](directory-timeouts.md) | With these changes too |
| --- | --- | --- | --- |
| `cp -a` of headers, s: attributes in the commit | 1.70 (1.62 to 3.19) | 1.85 (1.36 to 2.81) | 1.28 (1.15 to 2.02) |
| `tar x`, s: the same | 2.03 (1.71 to 2.71) | 1.93 (1.77 to 2.08) | 1.35 (1.26 to 1.91) |
| Cold read of 4 KiB, ms: extents in lookups | 1.62 (1.21 to 2.24) | 1.51 (1.19 to 2.34) | 0.84 (0.73 to 1.10) |
| Warm listing of 151 names, ms: cached listings | 1.23 (0.87 to 2.27) | 1.24 (1.01 to 1.87) | 0.31 (0.25 to 0.51) |
| `unlink`, ms | 2.02 (1.49 to 2.92) | 2.26 (1.55 to 2.73) | 1.70 (1.15 to 2.68) |

## Attribute changes in the commit

A commit is repeated until the shard answers, but an attribute change must not take effect after its call has failed. So the change has a fixed deadline of about 25 ms, after which the leader logs only the writes.
Putting the writes into `SetAttributes` instead was not built: after a timeout, the client could not tell whether to commit them again.

## Extents and listings

An extent costs the shard a scan for each listed file, which `ls -l` would waste. So a client asks for extents only for 1 s after it has read a small file.
A listing also loads the attributes of its entries, so the cached one is not used once more than two of those are missing.

## Changes in an ancestor

Two recalls within 1 s made a directory refuse all leases, so that each walk through it asked the shard.

Leases on single names were not built. A mount cannot tell a permission check from a `stat`, which needs the directory's exact times, so it would still ask the shard in each walk. They would help libdcfs.
Instead, a session gets the lease after four refusals since the last change. In simulation, with two creates a second, at most 5 of the 100 lookups between two creates ask the shard.
The cost is that each create recalls the frequent readers, which was not measured with many clients. A directory that changes faster than a client reads it stays uncached.

## A whole file in one round

`dcfs_write_file` stores the stripes under ids of the directory's shard, and one log entry creates the name with its extents. A mount cannot do that, because its `open` must make the name durable.
If the name appears meanwhile, the servers collect the unused pieces like those of a crashed writer.
