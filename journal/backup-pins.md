# Compaction and metadata backups

Twenty small appends, a backup, compaction and a restore gave `EIO` for a file that nobody had changed: the backup named stripes
that compaction had freed.

| Option | Outcome |
| --- | --- |
| Pin every stripe of the backup | Deleting a checkpoint would free nothing until the next backup, and a full cluster must be able to delete. |
| Do not compact what a backup refers to | With regular backups, such files would never be compacted, or restriped after a loss. |
| **Pin only what compaction frees** | Chosen. A stripe that it empties partly is marked, since a user may later release the rest. |

A pinned stripe keeps its record, so garbage checks, rebuild and scrub need no change.

Protection is a bound on stripe ids. Setting it before the snapshot misses stripes committed in between. An unlimited bound from
the start to the end of a backup would pin everything for ever after a killed one. So it is set after the snapshot, and the shard
refuses if it has compacted an unprotected stripe since. The refused attempt still raises the bound, so the next one rarely fails.

A wrong guess: a file written just after a backup is not pinned. It is, while its client still uses an id range from before.
That is a few seconds of writes, and the next backup frees them.

A backup is older than its own protection. A restore therefore sets the bound again, or a second restore would fail.
