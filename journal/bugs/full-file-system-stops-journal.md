# Drive files that had filled their file system could commit and delete nothing (partly open)

**Found by** the operator tester (a model), with six drive files of 1 GiB on a tmpfs of 400 MiB. `fsync` hung for 10 minutes, until all drives failed, and deleting files freed nothing.

**Cause.** The journal is sparse too, so in its first lap each commit needs a new block. Neither a staged piece nor a deletion could get one.

**Fix.** A piece is accepted only while the next 128 blocks of the ring are allocated. While a drive lacks space, it punches holes in all its free extents, which refills that reserve.
The first version punched them only in deletions after a refused write. The tester of the storage fixes (a model) found that earlier deletions then left empty drives unwritable for good.
Allocating the whole journal was rejected: it is 2.5% of the drive, and large sparse drives on a tmpfs would take that much memory.

**Cost.** Up to 768 KiB more for each drive file, and one `fallocate` for 64 journal blocks in the first lap.

**Open.** Credit assumes the drives' full size, so the last accepted writes still fail in `fsync` with `ENOSPC`. A server cannot know who else uses its file system.
Thin block devices and copy-on-write file systems have no such reserve.

**Tests.** `SparseFile` and `FileDrive.AllocatesAndDiscardsTheSpaceOfARange`.
