# What the fixes of release 0.5.2 cost

A local cluster of 12 servers with one memory drive each, on an otherwise idle machine with 32 AMD EPYC cores. df71e0cb (0.5.1) and f3c42de6 ran alternately, three times each.
One Python thread repeated each operation for 2 s. The figures are the mean time of one operation in each run, in ms. That commit still had the fixes of L7 and L62, which were reverted.

| Operation | 0.5.1 | With the fixes |
| --- | --- | --- |
| Write and close 256 MiB | 217, 212, 196 | 223, 188, 190 |
| Read 256 MiB | 125, 114, 111 | 114, 102, 101 |
| Create a file of 4 KiB | 4.6, 3.4, 3.8 | 3.9, 3.6, 3.1 |
| `copy_file_range` of 16 MiB to offset 100 | 173, 139, 129 | 161, 131, 132 |
| Map, store to and sync 16 MiB | 55, 44, 44 | 50, 48, 43 |
| Map and load 16 MiB | 18, 15, 15 | 18, 15, 17 |
| Write 8 KiB and punch 4 KiB | 7.6, 5.1, 5.0 | 6.6, 5.8, 6.3 |

No operation is slower by more than the spread of 0.5.1. These were measured once each, on a busy machine:

| Operation | 0.5.1 | 0.5.2 |
| --- | --- | --- |
| 2,667 repairs of names in a recovery | 1.1 s | 1.9 s |
| Three copies of a 64 MiB file that is open with `O_RDWR`, in a full cluster | 0.2 s, before d7024227 | 2.6 s |
| A deletion and a rewrite on full sparse drives | 1.5 s | 2.4 s |

Not timed: `scripts/demo`, and sparse drives, which now measure their file system for each piece. The files in [bugs](bugs) have the costs in space and availability.
