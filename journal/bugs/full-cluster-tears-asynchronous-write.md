# An asynchronous write that got `ENOSPC` tore two blocks

- **Found by** the tester of the late fixes (a model).
- **Symptom.** An unaligned `io_submit` of 48 MiB on a nearly full cluster failed, and left a block half old and half new on each side of the refused parts.
- **Cause.** When a part got `ENOSPC`, the mount stored the last bytes of the part before it, as the short count of a synchronous call needs. And the kernel sends all parts
  of an asynchronous call whatever happens to the first ones (`fuse_direct_io`), so a short last part got space and began inside a block.
- **Fix.** A refused part completes the block that its predecessor holds, without space credit. A part that follows a failed one skips its first block and fails too.
  Both apply only if the two are probably of one call: they were in the mount together, or the earlier one has the maximum length.
- **Rejected.** Dropping the predecessor's bytes, which may end another call. Failing all adjacent parts without writing them: a deep queue of sequential writes would never recover.
- **Cost.** Under 4 KiB of overdraft for each refused call. One separate write can share the `ENOSPC` of the write that ends at its offset. If a refused last part never overlapped
  with another, the mount cannot tell that it is asynchronous, and replies with a short count, which `fuse_get_res_by_io` turns into `EIO`.
- **What remains.** A call of over 256 vectors whose parts reach the mount one at a time, because its thread stalls between them, looks like separate calls.
- **Tests.** `RefusedPartTest`, and `test_an_asynchronous_write_that_fills_the_cluster_tears_no_block`, which was an expected failure.
