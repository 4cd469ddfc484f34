# What the fixes of release 0.5.0 cost

## The main job

`scripts/demo` with its defaults, alternately at aea6a131 (0.4.1) and c2cc2c66, three times each, on an otherwise idle machine with 32 AMD EPYC cores. That commit has the fixes of
racks, relays, elections and the page cache, but not those of rehearsals and credentials. All six runs met every condition.

| Figure | 0.4.1 | With the fixes |
| --- | --- | --- |
| Exposure time, s | 29.4, 28.7, 28.2 | 28.2, 28.1, 28.3 |
| Reader p99, rebuild over healthy | 1.23, 1.09, 1.09 | 1.18, 1.06, 1.13 |
| Healthy checkpoint of 1.62 GiB, s | 2.47, 2.40, 2.44 | 2.48, 2.43, 2.53 |
| Healthy restore, s | 2.04, 1.99, 2.04 | 2.06, 2.01, 2.10 |

The first run of 0.4.1 waited for its host's processors. No difference exceeds the spread by much.

## Other workloads

These were measured on a busy machine, and not alternately.

| Workload | Cost | Fix |
| --- | --- | --- |
| Several threads overwrite one file through one mount | See the fix | [Serialized overwrites](bugs/mapping-deadlocks-with-write.md) |
| A loader maps a warm file of 128 MiB again for each batch | 69 ms for a batch instead of 1.3 to 2.3 ms, in two runs each | `read` bypasses the page cache, so each `mmap` drops the file's pages |

Not timed: `fsck` of many files, which now reads all names; a failover with thousands of relayed clients; the adoption of a rack limit under load.
