# A shard that a restore forgot was founded again with the same ids

- **Found by** the recovery tester (a model).
- **Symptom.** A descriptor from before the restore overwrote another client's new file, which had its inode id.
- **Cause.** A recovery knows a shard only from the backup, a map, a replica or a piece. The manager founded later shards with
  terms and counters from 0.
- **Fix.** A recovered manager's generation has an id floor, and every shard that it founds starts from that floor and its first
  term. That alone would delete the old replicas if they return, so the manager takes back a shard whose replicas servers report,
  and founds none while a known server has been absent since the recovery. If every server answers, a restore also founds the
  shards that their number implies, so that the audit removes the entries that led there.
- **Cost.** After a recovery and until `fsck`, no shard is added while a server is absent.
- **Unknown servers.** If all servers of such a shard were unknown and absent until the cluster needed it again, it was created empty. A restore now sets `metadata.shards`,
  and creates an empty shard only with `--discard-lost-shards`.
- **Tests.** `ForgottenShardTest`.
