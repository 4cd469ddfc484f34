# A mount of an erased cluster changed the files of the next `init`

- **Found by** the operator tester (a model).
- **Symptom.** `ftruncate` on three old descriptors emptied three synced files of the new cluster.
- **Cause.** Each `init` counts inode ids from 1, and the client opened a new session with any shard that accepted its credential.
- **Fix.** `OpenSession` carries the lineage of the client's map when it first used that shard. A shard refuses it unless its own lineage is that one or a copy's. The refusal is final, and calls give `EIO` at once.
- **Cost.** An optional field. A shard whose server has no map yet cannot check.
- **Limit.** `WritePiece` has no lineage. The tester of the fixes (a model) saw such a mount store 49 stripes on the new drives, which harmed no file.
  No field was added, because by reading it cannot: such a mount has stripe ids for only 10 s after its last grant, no shard accepts its commit, and a drive refuses different data
  for a piece that it has, so a new writer with the same id takes another.
- **Test.** `EarlierClientTest.ItsDescriptorsChangeNoFileOfThePresentCluster`.
