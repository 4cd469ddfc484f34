# Drive files that had filled their file system could commit and delete nothing (partly open)

**Found by** the operator tester (a model), with six drive files of 1 GiB on a tmpfs of 400 MiB. `fsync` hung for 10 minutes, until all drives failed, and deleting files freed nothing.

**Cause.** The journal is sparse too, so in its first lap each commit needs a new block. Neither a staged piece nor a deletion could get one.

**Fix.** A piece is accepted only while the next 128 blocks of the ring are allocated. Once a drive has been refused space, its deletions punch holes, which refills that reserve.
Allocating the whole journal was rejected: it is 2.5% of the drive, and large sparse drives on a tmpfs would take that much memory.

**Cost.** Up to 1 MiB more for each drive file, and one `fallocate` for 128 journal blocks in the first lap.

**Open.** Credit assumes the drives' full size, so the last accepted writes still fail in `fsync` with `ENOSPC`. A server cannot know who else uses its file system.
Thin block devices and copy-on-write file systems have no such reserve.

**Tests.** `SparseFile.AFullFileSystemDelaysNoCommitAndDeletionsMakeRoom` and `FileDrive.AllocatesAndDiscardsTheSpaceOfARange`.
