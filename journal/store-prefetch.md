# Cold reads leave the Raft thread

## Problem

A handler reads RocksDB synchronously, on the thread of all Raft replicas. Up to 32 calls start together, and a listing reads up to 2,048 inodes.
If those wait for the disk, heartbeats stop. Each election then moves the load to another cold cache.

## Options

| Option | Verdict |
| --- | --- |
| Make every read a coroutine | Not built. Handlers read and grant leases without suspending, and their correctness depends on it. |
| A thread for each replica | Not built. The shard's own heartbeats would still wait. |
| Always prefetch | Not built. Each warm lookup would read twice. |
| Prefetch for 2 s after a block took over 50 µs | Chosen. A warm read pays for one reading of the clock. |

A prefetch first runs against the block cache alone, and goes to a worker thread only after a miss. At most four run at once, because syncs use the same eight workers.
The handler then reads again, so a prefetch that is wrong or outdated costs only time. The first listing on a cold store is not prefetched, and omits its remaining attributes after 100 ms.

## Measurements

Five servers, one shard and 100,000 symbolic links, after a restart. A preloaded library added 20 ms to each read of a table file. 128 threads of 8 clients read random
links for 10 s, on a loaded machine. The two versions alternated.

| | Without prefetch | With |
| --- | --- | --- |
| Changes of leader | 27, 20, 22 | 1, 1, 0 |
| Lookups completed | 181, 81, 65 | 1,195; 1,264; 1,420 |
| Longest call | 14.2, 15.3, 14.4 s | 2.5, 2.1, 1.5 s |

The remaining change was not traced. The request that reveals the cold store still blocks the thread, for several blocks. Ten million files were not tried.

## Log entries and scans

One purge reads up to 512 inodes on all five replicas at once. A list of the keys for each command would duplicate the state machine, so the prefetch is a dry run of the command
on a discarded overlay. The replica applies nothing meanwhile, and first writes its cached updates, without which the dry run would see a linked inode and skip its extents.
Creates and other small commands get no dry run. On a cold store the others cost two or three executions, which was not measured.
Garbage checks, the pages of `fsck` and of a recount, the two queues and the measurement of reclaimable space are prefetched too.

## Not done

The loading of a new leader's tables [still reads on the thread](bugs/scans-block-the-raft-thread.md). An executor for each replica was considered again and not built:
240 servers have 205 replicas, so few share a thread, and it would not protect a replica from its own reads.
