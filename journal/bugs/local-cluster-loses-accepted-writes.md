# A default local cluster loses accepted writes on a full file system (L26)

- **Found by** a tester (a model), as [overcommitted drive files](overcommitted-drives-lose-accepted-writes.md). That fix left `dcfs cluster up`, which the README shows, sparse.
- **Symptom.** `write` succeeds, `fsync` gives `ENOSPC`, and the bytes are lost.
- **Cause.** Credit assumes the drives' full size, and `LocalCluster` started every server with `sparse_drive_files`.
- **Fix.** A local cluster allocates its drive files like any other. `up` and `add` check the free space first, so a refusal leaves nothing behind.
  `--sparse-drives` restores the old behaviour, and is kept in `cluster.json`. The test suite and the benchmarks, whose data is disposable, use it.
- **Cost.** The README's cluster takes 12 GiB at once. A script that oversubscribes its machine needs the flag.
- **Not built.** Sparse files could be safe too, if each drive allocated a window of free extents and credit were bounded by those windows. That needs a new
  report, and bounds a client's buffered writes by the windows.
- **Tests.** `test_a_full_file_system_loses_no_write_that_a_default_local_cluster_accepts` and `test_a_local_cluster_exceeds_its_file_system_only_with_sparse_drives`.
  `DriveSpaceTest.AWriteThatAFullFileSystemCannotStoreIsRefusedBeforeItsSync` is back as the expected failure for drives that are sparse on request.
