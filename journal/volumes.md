# Volumes, quotas and usage

One failed cleanup job could fill the cluster for everybody, and `du` took 12 to 15 s for 100,000 files.

## Where volumes are stored

| Option | Outcome |
| --- | --- |
| Counters in every directory | Each commit would update every ancestor, most of them on other shards. |
| Records in the cluster map, roots on a shard | Creation needs a state machine across two Raft groups, and a recovery of either must reconcile them. |
| **Record and root on the root's shard** | Chosen. One log entry creates or deletes both. The volume id is the root's inode id, which no recovery reuses, and backups need no change. |

The accounting is in `Update::put_inode`, which compares the stored record with the new one. That costs an inode in a volume one more cached read per write.
Deltas at each call site would avoid it, but every new kind of change could then forget one.

## Enforcement

A flag "over quota" from a poll twice a second would let a volume with a limit of 100 inodes reach about 1,500, at the measured 2,900 creations a second.
So a shard gets the limit minus the other shards' usage, and compares it with its own counters at each request. In one directory, the inode limit is then exact.
The shares are not logged: a new leader asks for them, and so does one that is about to refuse, which also makes a deletion or a higher limit count at once.

Refusing commits would lose accepted writes, so shards refuse write leases. Reads and mappings need write leases too, so the request names its purpose.

A wrong guess: a creation could wait for the purge of a file that was just deleted. It passed in the simulation, and always timed out on a mount, because a client delays all purges while
it creates a file for opening. A creation now ignores unlinked bytes and grants no lease, and the first write waits.

## Walking a tree

100 directories of 1,000 empty files, created by 12 threads; 12 servers on a busy machine.

| Method | Seconds |
| --- | --- |
| `du` on a mount | 11.9, 14.7 |
| Each shard reads the inodes of each page of a directory | 0.54, 0.68 |
| **The client sorts the file ids of all directories, and shards read them in dense scans** | 0.28, 0.28, 0.46, 0.53, just after a restart |
| A volume's counters, including the start of the command | 0.04, 0.05 |

Directories that are filled at the same time have interleaved inode ids, so the first walk spent 64% of the servers' time in scans of inodes, mostly of other directories.
