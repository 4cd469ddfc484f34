# Deleting a file that 0.2.1 has damaged leaks a stripe and leaves `file_bytes` wrong

**Open. Found by** the operator tester (a model).

**Symptom.** After the upgrade and the deletion of the file that `fsck` names, an empty cluster showed "16384 PiB of files" and kept a stripe of 2 MiB. `fsck` was clean.

**Cause.** [That compaction](compaction-loses-pending-extents.md) stored the shard's counter and the copy's stripe, but not the inode. If the copy's extent was stored, the deletion subtracts
both it and its pending source, and the counter can wrap. If the copy was pending too, no extent refers to its stripe, so nothing releases it.

By reading, a wrapped counter also keeps `should_postpone_widening` from postponing, and gives that shard the whole cluster's margin of 2% in `CopyBudget`.
The budget for stripes that a backup protects does not use the counter.

**Tried.** No fix, for lack of time. Saturating the subtraction would change what logged commands do. Readers could treat a wrapped counter as 0, but it would stay too low.
A repair needs a new command that recounts the bytes and releases the stripes whose inode is gone.

**Tests.** `DamagedFileKnownIssueTest`, expected to fail.
