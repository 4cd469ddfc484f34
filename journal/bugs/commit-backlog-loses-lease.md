# A writer lost its lease while it was committing

- **Found by** a developer (a model), when the set-up of another bug's reproducer failed on a loaded machine.
- **Symptom.** Three clients wrote 500,000 small records each to one file. With no fault, one got `EIO` from `close`, and its acknowledged writes were lost.
- **Cause.** A recalled lease is revoked after 20 s without progress, and only stored stripes counted as progress. The few stripes were stored at once, and their hundreds of commits took longer.
- **Fix.** The shard counts each commit of extents as progress of that file's recalls, and of the session's stripe id ranges.
- **Cost.** The other client waits until the backlog is committed.
- **Test.** `AHolderThatKeepsCommittingKeepsItsRecalledLease`.
