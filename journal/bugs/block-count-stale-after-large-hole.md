# st_blocks stayed too high after a large hole (partly open)

- **Found by** the metadata tester (a model), as N19.
- **Symptom.** After a hole over more than 1,024 extents, a client reported the old block count for as long as its read lease lasted.
- **Cause.** The erasure lowers the count in later log entries, without a new version or a recall.
- **Fix.** The start of an erasure recalls the inode's read leases, and none is granted until it has ended.
- **Open.** The count is too high during the erasure. The exact one needs a visit of every extent, and a call that waits for it takes [18 s for a million](large-truncation-blocks-writes.md). Too many blocks make no program skip data.
- **Tests.** `LargeHoleTest`. The open case: `test_st_blocks_follows_a_large_hole`.
