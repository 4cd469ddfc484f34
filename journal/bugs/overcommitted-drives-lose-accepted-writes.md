# Overcommitted drive files lose the last accepted writes (open)

**Found by** the operator tester (a model).

**Symptom.** The file system below the sparse drive files filled. `write` had succeeded, and `fsync` failed with `ENOSPC`. No synced data was lost.

**Cause.** Credit assumes the drives' full size.

**Open.** Nothing was built. Reporting the free space below would not be a promise, because other drives and programs take it between the credit and the write, and a thin
device does not report it. Only allocating the whole file does that, which is what a sparse drive is chosen to avoid.

**Test.** The expected failure `DriveSpaceTest.AWriteThatAFullFileSystemCannotStoreIsRefusedBeforeItsSync`.
