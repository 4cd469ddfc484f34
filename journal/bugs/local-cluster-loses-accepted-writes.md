# A default local cluster loses accepted writes on a full file system (L26)

- **Found by** a tester (a model), as [overcommitted drive files](overcommitted-drives-lose-accepted-writes.md). That fix left `dcfs cluster up`, which the README shows, sparse.
- **Symptom.** `write` succeeds, `fsync` gives `ENOSPC`, and the bytes are lost.
- **Cause.** Credit assumes the drives' full size, and `LocalCluster` started every server with `sparse_drive_files`.
- **Fix.** A local cluster allocates its drive files like any other. `up` and `add` check the free space first, so a refusal leaves nothing behind.
  `--sparse-drives` restores the old behaviour, and is kept in `cluster.json`. The test suite and the benchmarks, whose data is disposable, use it.
- **Cost.** The README's cluster takes 12 GiB at once. A script that oversubscribes its machine needs the flag.
- **Second fix.** With `--sparse-drives`, the cluster's own writes still filled the file system, and `fsync` gave `EIO`. Sparse drives now report their file system's identity and free bytes, and their own
  allocated free bytes. Their sum bounds the budget, so `write` gives `ENOSPC` first. It costs a margin of 32 MiB in each file system.
- **Open.** Another program can take that space after the credit is granted. The client then keeps the writes until there is space. Only allocating the credit's bytes in advance would prevent it, which is what the default does.
- **Tests.** `test_sparse_drives_refuse_the_writes_that_their_file_system_cannot_store`, `DriveSpaceTest.AWriteThatSparseDrivesCannotStoreIsKeptUntilTheyHaveSpace`,
  `test_a_full_file_system_loses_no_write_that_a_default_local_cluster_accepts` and `test_a_local_cluster_exceeds_its_file_system_only_with_sparse_drives`.
  `DriveSpaceTest.AWriteThatAFullFileSystemCannotStoreIsRefusedBeforeItsSync` is back as the expected failure for drives that are sparse on request.
