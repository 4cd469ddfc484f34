# What a server behind a partition cannot know (L47, E71, U5, U11)

Each case has two histories that give a set of servers the same disks and the same messages. A promise fixes its behaviour in the first, so it behaves alike in the second.
`PartitionKnownIssueTest` has the second histories as expected failures.

| Id | First history | Promise | Second history |
| --- | --- | --- | --- |
| L47 | P failure domains are destroyed, and a user deletes a file | Its space is freed, or the cluster fills during every tolerated loss | They were recovered with `--force`, and refer to that file |
| U5 | Two of five voters are destroyed | The other three accept changes | The two were recovered with `--force` |
| U11 | The manager has lost its quorum | Servers keep serving reads | Only this server is cut off, and a key was revoked |

E71 is the converse. More than P silent domains may be destroyed, or may run a later generation. Dropping them from the witnesses after their rebuild was proposed, but the
superseded side would do the same, which is the loss of L47. So only the operator's `remove --force` ends that suspension (`SilentWitnessKnownIssueTest`).

## Others that stay open

| Id | Why |
| --- | --- |
| U5, a backup through NFS | The path shows only the NFS server. Nothing in that protocol names the file system below the export. The [probe for overlays](bugs/backup-through-overlay.md) should work there too, because NFS passes on inode numbers and change times. It is not enabled, because no test has an NFS server. |
| U6, a zeroed file | The compaction left a valid hole in place of the extents, and no record has what it replaced. A test would need a drive image of release 0.2.0. |
| U6, two clusters of format 1 | Their replicas store no lineage, and both count terms and ids from 1. |
