# fsck on the servers

**Problem.** `fsck` verified one page of one shard at a time, from one thread, and read every piece. At 16 us of its own processor time per stripe of three pieces,
2.4 billion stripes take over 10 hours. After a recovery no space is freed until it ends, while checkpoints write 576 TB a day.

## What garbage collection needs

It deletes only stripes that no shard refers to, and slots that the table does not list. It stays off in case the recovered metadata is incomplete, which shows as
files that lack pieces. The drives' indexes answer that without a read. Contents matter only where another copy could replace a corrupt piece, so:

- The quick check ends a recovery only if no server is absent. Otherwise the full check decides, as before.
- A stripe that lacks any piece is read, so that its verdict is that of the full check.
- The checks of journals, extents and replica stores remain, and so do the refusals of `end_recovery`. Only the recount is left to the full check: without it, the quick one can only find more unavailable stripes.
- The command used to learn from the pieces that it could not reach a drive. It no longer asks for them itself, so the journal check reports that.

One case differs: every piece of a stripe is present, more of them are corrupt than parity covers, and the manager was recovered. That used to keep garbage
collection off. A forgotten server with another copy still deletes nothing before its survey.

## Dividing the work

| Option | Result |
| --- | --- |
| The command lists the stripes, and sends pages to the servers | Not built: 2.4 billion records still pass one thread. |
| Each shard's leader checks its shard | Not built: the rate would grow with the shards, not the servers. |
| The command sends ranges of ids, and halves a range while a server is idle | Chosen. Its cost is one call per page, and the servers keep no state. |

A full check runs one page per ten servers, because each page already has two calls queued on every drive. The state file holds the ranges that were not found
intact, so a resumed check reports no finding from an earlier run.

A shard's last id is fixed after its first page. Fixing it at the start failed `EndsBesideAWriterAndVerifiesEveryEarlierStripe`, which requires an overlap with the writer.

## Measurements

100,000 files of one byte in two shards, 12 servers, drives in memory. Three alternating runs on 32 cores at a load average of about 80, which inflates all figures.

| | Wall time | The command's CPU | Data threads | Control threads |
| --- | --- | --- | --- | --- |
| The command of 0.3.0 | 12.7, 13.2, 10.7 s | 1.6 to 1.7 s | 11.0 to 12.6 s | 4.5 to 5.5 s |
| `fsck` | 6.5, 6.3, 4.8 s | 0.16 to 0.18 s | 12.3 to 12.9 s | 3.7 to 4.6 s |
| `fsck --quick` | 2.9, 2.6, 2.5 s | 0.14 to 0.15 s | 2.1 to 2.4 s | 2.9 to 3.2 s |

**Projection** of the quick check for 240 servers and 40 shards:

| Part | Cost | Time |
| --- | --- | --- |
| 100 million pieces per server | 7 us each | 12 minutes of one thread. With 5,760 drives a call has only 14 pieces, which may double that. |
| 60 million stripes per shard | 31 us each, if each is a file | 31 minutes. Large files should cost less, which was not measured. |

Both run at once. The shard is the bottleneck: about 60% of its time is in RocksDB, where `ListDanglingExtents` makes a seek for each inode and a lookup for each extent.

## The sweep after a restart of all servers

Each of 24 billion pieces cost a lookup, at 20,000 a second on each shard: 8 hours. A leader now scans a range of 4,096 ids once, and answers for all their pieces from a bitmap.
Removals clear their bits, and a verdict of garbage still comes only from the store. The limit is then the 40,000 questions a second of each server, or a projected 42 minutes.

## Empty groups after a restore

They still get a task. It is the task's seal that excludes a write which was acknowledged by one member before its restart, and reaches the others later. Slot reports
lag, so "empty" in them does not replace that. A full cluster has no empty groups, so this costs time only in a large and nearly empty one.
