# st_blocks stayed too high after a large hole

- **Found by** the metadata tester (a model), as N19.
- **Symptom.** After a hole or a truncation over more than 1,024 extents, a client reported the old block count for as long as its read lease lasted. After the first fix it did so until the extents were erased.
- **Cause.** The erasure lowers the count in later log entries, without a new version or a recall.
- **Fix.** The start of an erasure recalls the inode's read leases, and none is granted until it has ended. Meanwhile the leader answers a `stat` with the sum of the live extents. It adds them up in slices, once for each version of the file. Waiting for the erasure instead takes [18 s for a million](large-truncation-blocks-writes.md).
- **Cost.** That `stat` waits for the shorter of the count and the erasure. If a commit falls into a count of over 1,024 extents, the answer is the record's upper bound, as for a buffered overwrite. Too many blocks make no program skip data.
- **Tests.** `LargeHoleTest`, `test_st_blocks_follows_a_large_hole`.
