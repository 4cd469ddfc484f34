# The throughput of one client

## Problem

Eight streams of one client were hardly faster than one. Its three transfer threads were saturated, and a mount's executor made the kernel's copy of every write.

## Results

`scripts/measure-client --file-mib 512 --drive-size 1536MiB` ran three times for each version, alternately, on an idle 32-core AMD EPYC virtual machine that also ran the 12 servers.
Both versions encrypt, and commit `cf799c8` includes the faster record layer. Each case takes about 1 s with a new client, so it includes that client's ramp-up. Calls are 4 MiB unless stated.

| GB/s | Release 0.2.2 | `cf799c8` | Ratio of the medians | Client's CPU-s/GB, medians |
| --- | --- | --- | --- | --- |
| Mount, 8 readers | 1.82, 1.58, 1.67 | 4.92, 5.21, 5.33 | 3.1 | 1.86 to 1.37 |
| Mount, 8 writers | 1.36, 1.24, 1.36 | 3.47, 3.70, 3.61 | 2.7 | 2.83 to 1.87 |
| The same, as the cluster's first write | 1.18, 1.04, 1.33 | 2.87, 3.26, 3.04 | 2.6 | 2.86 to 1.89 |
| libdcfs from Python, 8 readers | 1.65, 1.78, 1.71 | 7.39, 7.92, 7.54 | 4.4 | 1.55 to 1.27 |
| libdcfs, 8 writers | 1.10, 1.29, 1.53 | 3.28, 3.73, 3.65 | 2.8 | 2.59 to 1.63 |
| fsspec, 8 readers | 1.26, 1.98, 2.05 | 7.68, 8.05, 7.74 | 3.9 | 1.45 to 1.29 |
| Mount, 8 readers, `O_DIRECT`, 1 MiB | 0.87, 0.83, 0.74 | 2.85, 3.06, 3.01 | 3.6 | 1.54 to 1.72 |
| Mount, 8 readers, 4,000,001 bytes | 1.89, 1.74, 1.96 | 3.60, 4.46, 4.38 | 2.3 | 2.02 to 1.23 |
| Mount, 8 readers, 128 KiB | 1.71, 1.57, 2.01 | 1.96, 2.12, 2.16 | 1.2 | 1.97 to 1.64 |
| Mount, 1 reader | 1.50, 1.37, 1.61 | 1.78, 2.27, 2.29 | 1.5 | 1.81 to 1.00 |
| Mount, 1 writer | 1.10, 1.29, 1.14 | 1.33, 1.62, 1.59 | 1.4 | 3.10 to 1.57 |
| libdcfs, 1 reader | 1.52, 1.64, 1.59 | 3.83, 3.82, 3.80 | 2.4 | 1.72 to 0.86 |
| libdcfs, 1 writer | 1.07, 1.13, 1.32 | 2.92, 2.88, 2.87 | 2.5 | 2.73 to 1.49 |
| Page cache (`readonly_mmap`), 8 readers, 1 MiB | | 2.00, 4.74, 4.74 | | 1.71 |
| Page cache, 1 reader, 1 MiB | | 1.37, 1.46, 1.58 | | 1.40 |
| Warm 4 KiB files per second, 16 processes, without kernel timeouts for directories | 5,050, 5,126, 4,243 | 5,410, 5,363, 5,382 | 1.1 | |

## What each change gains

| Change | Workload | Without it, GB/s | With it |
| --- | --- | --- | --- |
| Transfer threads grow from 3 to 12 | Mount, 8 readers | 3.58, 3.91, 3.75 | 4.92, 5.21, 5.33 |
| | Mount, 8 writers | 3.04, 3.14, 3.12 | 3.47, 3.70, 3.61 |
| Several threads read `/dev/fuse` | Mount, 8 writers | 2.03, 2.12, 2.17 | 3.47, 3.70, 3.61 |
| A worker replies whenever a request is queued | Mount, 8 readers | 4.94, 4.81, 5.07 | 4.92, 5.21, 5.33 |

The first two each cost up to 20% more CPU time per byte, which is why they start only under load. I expected the most from the third, and it is within the noise.
Not timed alone: moving concurrent foreground reads to the transfer threads (the `O_DIRECT` row, whose executor time fell from 5.2 to 1.3 s), `PROCMAP_QUERY` instead of a scan of the
caller's mappings, `tgkill` instead of `/proc` for the process id of an opener, and an inline notification in `fstat`.

## Options

- **Order of requests.** Barriers and split calls need the kernel's order. Sorting by request id would rely on ids that the protocol does not order. Instead a read starts only when the previous one's header has appeared in its restart slot.
- **Splicing requests into pipes** was not built: `fuse_copy_page` copies a caller's pages even then (6.12).
- **All transfer threads from the start** would give a host with 64 client processes 768 of them. Each growth step opens new connections, so the default has only one.
- **Several executors** were not built. They remain the way to speed up warm small reads.

## Remaining limits

The profiles are from a busy Xeon.

| Workload | Limit |
| --- | --- |
| 8 readers | Two kernel copies take 37% of the mount's time, the checksum 11% and the cipher 10%. The executor takes 0.12 s/GB, which projects to 8.6 GB/s. |
| 8 writers | libdcfs reaches the same rate, so the limit is probably not FUSE. The executor takes 0.19 s/GB. The servers were not profiled. |
| Calls of 128 KiB | The executor takes 37 µs for each request. |
| One stream | A serial chain of one copy and two wake-ups for each request. Its CPU time halved, and those four passes remain. |
| Warm small files | The executor is saturated: 27% of its time wakes the callers, and 13% is context switches. |

## Cost of the coherence fixes

Release 0.2.2 against commit `131d630`, one stream through a mount, medians of three alternating runs at a load average of 56, in CPU-s/GB:

| Call size | Write | Read |
| --- | --- | --- |
| 4 MiB | 2.79 to 2.52 | 1.68 to 1.56 |
| 4,000,001 bytes | 2.23 to 3.01 | 1.86 to 1.83 |
| 128 KiB | 2.59 to 2.82 | 1.75 to 1.62 |
| 4 KiB | 11.2 to 15.2 | 8.0 to 5.7 |

Of the increases, only that of unaligned writes is outside the spread of the runs. Its cause was not traced. They now take 1.87.
