# A mount of an erased cluster changed the files of the next `init`

- **Found by** the operator tester (a model).
- **Symptom.** `ftruncate` on three old descriptors emptied three synced files of the new cluster.
- **Cause.** Each `init` counts inode ids from 1, and the client opened a new session with any shard that accepted its credential.
- **Fix.** `OpenSession` carries the lineage of the client's map when it first used that shard. A shard refuses it unless its own lineage is that one or a copy's. The refusal is final, and calls give `EIO` at once.
- **Cost.** An optional field. A shard whose server has no map yet cannot check.
- **Limit.** `WritePiece` has no lineage. The tester of the fixes (a model) saw such a mount store 49 stripes on the new drives, which harmed no file.
- **Test.** `EarlierClientTest.ItsDescriptorsChangeNoFileOfThePresentCluster`.
