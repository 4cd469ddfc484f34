# Clients fetch placement groups on demand

## Problem

Every client downloaded the whole map, which has 21 MB at 240 servers of 24 drives, within a fixed 4 s. Of 75 clients that started on one server, 73 got `EIO`.
For 20,000 processes that is 420 GB, and 58 MiB in each. [The first design](cluster-map.md) had rejected a cache without a measurement.

## Options

| Option | Verdict |
| --- | --- |
| Timeouts that count from the last progress | Built, for servers, administrators and clusters below level 4. Alone it ends the error, but not the traffic or the memory. |
| One map for each host, in shared memory | Not built. It needs an owner that outlives the clients, and still moves 42 GB. |
| Single groups on demand | Not built. A random reader would add a control call to each of its first 500,000 reads. |
| A fixed sample of groups for each writer | Not built. A long-lived mount would fill its sample, and could report `ENOSPC` while other groups have space. |
| Chunks of 256 consecutive ids | Chosen. A process misses at most 2,250 times at that size, and a writer once in 256 stripes. |

## Why a chunk cannot be outdated

A client still stores every group that a delta brings. So a group that it lacks has not changed since its first map, and any server that has reached that epoch
has the right record or a newer one. A newer one is dropped, because a delta will bring it together with its drives. The servers keep no state for a client,
and a chunk needs no order against the deltas.

A writer walks the groups in id order from a random start. If its search has skipped a chunk, it loads that and searches again, so it reports a full cluster only after it has seen every group.

## Measurements

12 servers with 96 sparse drives each, so 115,000 groups and 4 MB, on a machine with a load average of about 75 on 32 cores. One new libdcfs process at a time, alternately:

| | Whole map (0.3.0) | On demand |
| --- | --- | --- |
| First byte | 148, 103, 116 ms | 45, 42, 34 ms |
| CPU time until then | 53, 52, 55 ms | 14, 15, 18 ms |
| Anonymous memory added | 12.3 MiB | 2.4 MiB |
| 20 clients at once behind one 10 MB/s proxy, one run | All get `EIO` after 4 s | All have read a file after 0.9 s |

A projection for 575,000 groups and 5,760 drives is a first map of 0.5 MB, and about 7 MiB of memory.

## Not done

- Every client still receives each changed group, so a rebuild costs traffic in proportion to the clients. Nothing evicts a chunk.
- A server that is busy with handshakes is as silent as a paused one. At 1.5 ms each, over 2,500 clients that start on one listed server would still exceed 4 s (a projection).
