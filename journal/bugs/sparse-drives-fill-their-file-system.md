# Sparse drives filled their file system and stopped its Raft stores

**Found by** the core tester (a model), in three ways. Each needs sparse drives that exceed their file system.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The rebuild after one loss ended a full cluster | The budget had no reserve in the file system, where a lost drive's file keeps its space | The budget and `rebuildable_losses` include it |
| So did large files after small ones were deleted | Free extents counted as space, but a larger piece takes new blocks | Below 1 GiB of free space, a drive punches holes in them, and they count as reclaimable until then |
| With unequal file systems, `df` was 4.7 times too high, and `fsync` gave `ENOSPC` | Their space was one sum, although a stripe needs distinct domains | Each drive's share bounds the survivors' space |

Whatever the ledger believes, no piece now takes the last 16 MiB. Each drive limits its writes in flight to 1/32 of the rest, because the drives cannot see each other's.

**Cost.** Such a cluster holds less: nine servers in 1,000 MiB take 55 files of 10 MiB. Each write of a piece to a sparse drive measures the file system.

**Tests.** `test_a_full_cluster_on_sparse_drives_rebuilds_a_server`, `test_large_files_fit_into_the_space_of_small_ones_on_sparse_drives` and `test_sparse_drives_on_unequal_file_systems_refuse_a_write_and_not_its_sync`.
