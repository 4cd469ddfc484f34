# Overcommitted drive files lose the last accepted writes

**Found by** the operator tester (a model).

**Symptom.** The file system below the sparse drive files filled. `write` had succeeded, and `fsync` failed with `ENOSPC`. No synced data was lost.

**Cause.** Credit assumes the drives' full size.

**Fix.** A server allocates its drive files in full. Reporting the free space below would not be a promise, because other programs take it between the credit and the write.

`dcfs cluster` keeps sparse files, because test clusters exceed their machine. It passes a flag instead of writing a key, so its existing configurations stay sparse, and 0.2.2 can still read its new ones.
An existing sparse file is allocated only if a tenth of its file system stays free. Otherwise an upgrade could take the last space from the Raft stores.

**A regression**, found by a tester of the fix (a model). Four data threads passed that check together, and their failed calls of `fallocate` left ext4 full, with the Raft stores on it.
Threads now take turns, and check again before each 128 MiB.

**Still possible** with sparse files and thin devices, which are documented as unsupported for production.

**Tests.** `test_drive_files.py`. `DriveSpaceTest.AWriteThatSparseDrivesCannotStoreFailsItsSync` checks that the loss is reported.
