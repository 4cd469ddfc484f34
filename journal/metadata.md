# Metadata service

## Ordering leases against mutations

A read lease must not be granted on state that a proposed entry is about to change, and 4,096 writers create files in one
directory. A mutex per inode would give the first property at one Raft round trip per create: a single sequential writer
measured 415 creates/s. So operations hold claims instead. Updates share an inode, the log orders them, and their claims
only suppress grants. Each log entry is a compare-and-swap on the entries that the leader read, which also guarantees that
it changes only inodes whose leases were recalled.

Optimistic retries alone would let one of n renames onto the same name win per round, so the leader also queues
operations by name.

Errors that the leader finds while planning are written to the log. Answering after a leadership confirmation would be
linearizable too, but a delayed copy of the request could then succeed after the client had seen it fail.

## Two-phase commit

The coordinator prepares nothing of its own and logs no start: one entry applies its steps and records the decision. The
client waits for one entry on each participant and one on the coordinator. The price is that a participant's readers wait
while the coordinator's shard has no leader.

A transaction id alone is not enough to finish a transaction. A delayed duplicate of a prepare, followed by a repeated
finish, would add a link twice. A finish therefore names the log index of its prepare.

A global lock for directory moves was the alternative to checking ancestors. It would need a replicated owner and its own
recovery. Parent checks reuse the transaction, but block reads of remote ancestors for its duration.

## Truncating large files

Erasing extents over several entries before changing the size would expose zeros after a failover between them. The first
entry instead makes the whole change visible and records the unfinished range in the inode. Reads skip it, and a later
write finishes it first. Until then, `allocated_bytes` after a punched hole is too high.

## Throughput, and a cache that did not help

Six server processes with one shard, over loopback, on a 32-core machine that other builds kept at a load of 20 to 40. One
process sent raw RPCs with one session: 30,000 creates in one directory, then a lookup and a removal of each, 4,096 at a
time. The store was small enough to be in memory, and the FUSE client was not involved.

The leader's control thread was saturated. Over all servers, RocksDB point reads were 31% of the CPU samples and its writes
25%. A create reads the same few records several times, so a write-through cache looked like a clear gain. It is in the
commit "Cache a shard's point reads". Six alternating runs each:

| | creates/s | lookups/s | removals/s | server CPU seconds (last three runs) |
| --- | --- | --- | --- | --- |
| No cache | 6,489 to 10,852 | 21,855 to 45,303 | 5,859 to 8,457 | 29.2, 26.4, 36.2 |
| Cache | 7,150 to 10,380 | 23,280 to 38,186 | 6,076 to 9,465 | 25.7, 28.2, 31.1 |

The difference is within the noise, so the cache was removed. Earlier runs without it, of 50,000 files at a load near 36,
gave 5,282 to 6,312 creates/s and 20,471 to 28,814 lookups/s. With 64 requests in flight, one run gave 3,842 creates/s.
Not tried: applying a batch of entries as one RocksDB write, which would store the shard record and the directory once.
