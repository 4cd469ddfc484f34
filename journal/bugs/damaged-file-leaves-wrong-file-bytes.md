# Deleting a file that 0.2.1 has damaged leaks a stripe and leaves `file_bytes` wrong

**Found by** the operator tester (a model).

**Symptom.** After the upgrade and the deletion of the file that `fsck` names, an empty cluster showed "16384 PiB of files" and kept a stripe of 2 MiB. `fsck` was clean.

**Cause.** [That compaction](compaction-loses-pending-extents.md) stored the shard's counter and the copy's stripe, but not the inode. If the copy's extent was stored, the deletion subtracts
both it and its pending source, and the counter can wrap. If the copy was pending too, no extent refers to its stripe, so nothing releases it.

By reading, a wrapped counter also keeps `should_postpone_widening` from postponing, and gives that shard the whole cluster's margin of 2% in `CopyBudget`.
The budget for stripes that a backup protects does not use the counter.

If a backup pinned the source stripe, the deletion released it a second time. That lowered `stripe_count` and the count of its shape again, and could erase a shape that still had stripes.

**Fix.** At feature level 3, a second release changes nothing, and `fsck` has each shard recount a snapshot of its store. The command `CorrectCounters` adds the differences,
so clients need not stop, and releases the stripes whose inode is gone. It names the snapshot's log index, so that no difference is added twice.

**Rejected.** Saturating the subtraction would change what logged commands do. Readers could treat a wrapped counter as 0, but it would stay too low.
A recount inside one command would block every replica for a scan of the whole shard. Summing the inodes' `extent_bytes` is cheaper than summing the extents, but that field is wrong in a damaged file.

**Tests.** `DamagedFileTest`.
