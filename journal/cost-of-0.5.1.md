# What the fixes of release 0.5.1 cost

A local cluster of 12 servers with one memory drive each, on an otherwise idle machine with 32 AMD EPYC cores. db046438 (0.5.0) and 5ca151e1 ran alternately, three times each.
One Python thread repeated each operation for 2 s. The figures are the mean time of one operation in each run.

| Operation | 0.5.0 | 0.5.1 | Cause |
| --- | --- | --- | --- |
| Warm `stat` of a file below seven directories, µs | 95, 107, 108 | **482, 527, 512** | The kernel caches no attributes of directories (U2) |
| Random cached `pread` of 4 KiB with `-o readonly_mmap`, µs | 40, 35, 37 | **84, 83, 87** | [The size is fixed during each read](cached-reads.md) (L63) |
| `copy_file_range` of 16 MiB to offset 100, ms | 40, 34, 34 | **94, 92, 97** | [Split blocks are completed from the source](bugs/unaligned-copy-tears-blocks.md) (L75) |
| Write and close 256 MiB, ms | 208, 189, 203 | 209, 192, 208 | |
| Read 256 MiB, ms | 98, 90, 98 | 95, 81, 83 | |
| Create a file of 4 KiB, ms | 2.9, 3.1, 3.2 | 2.9, 3.0, 2.8 | |

The causes are inferred: the fixes were not timed one by one. The figures in [performance.md](../docs/user/performance.md) were not taken again.

Not timed: `scripts/demo`, mounts with root squash, fsspec transfers, and backups and revocations, which now call each server. The files in [bugs](bugs) have the costs in space and availability.
