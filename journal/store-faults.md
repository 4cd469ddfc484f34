# Errors and stalls in the RocksDB stores

## A scan that ends early with success

With the first block of a table damaged, a scan returned 64,389 of 150,000 keys and status OK. In RocksDB 7.8.3,
`MergingIterator::SkipNextDeleted` drops a child that has become invalid without looking at its status, and a re-seek resets
the status. Both are reached only by an iterator that applies range deletions.

| Option | Outcome |
| --- | --- |
| Watch reads in a `FileSystem` wrapper | Kept for I/O errors, but not enough: checksums are verified above it. |
| A statistics counter for checksum mismatches | 7.8.3 has none. |
| No range deletions at all | Not built. Existing stores have them, so it needs a full compaction at the upgrade, and installing a snapshot would no longer be one small batch. |
| Scan again afterwards, ignoring range deletions | Not built. It costs the same as the next, and the visitor has already seen wrong values. |
| **Two iterators in step** | Chosen. The one that ignores range deletions gives keys, values and status. A key that the other omits is checked with `Get`. |

All four cases of `DamagedTableTest` fail with the ordinary iterator alone. The cost was not measured: a second seek for a scan
that finds a key, and one `Get` for each range-deleted key that it passes. No frequent scan passes any. The log is scanned from
its base, so only a truncated suffix counts, and the state's prefix is erased whole only when a snapshot replaces it. The next
snapshot overwrites most of those keys. Skipping to the other iterator's position is not safe, because that position is
exactly what a lost error falsifies.

## A full disk

Debian's RocksDB has assertions, and aborts when it writes to a file whose last write failed. Six of six servers ended that way.
Removing the log file alone would leave the write-ahead log, which a worker can fail while the event loop appends. So the
wrapper hides write errors from RocksDB, records the first, and refuses every later change. The directory is then what a crash
would have left, which is a case that is already tested. In the same reproducer, no server ends now.

The manager deletes only replicas that their server reports. A stopped one, which may be what fills the disk, would have stayed
for ever, so its server asks the group's leader and deletes it. The `generations` store was deleted as damaged if a full disk
kept it from opening; it is now read later, before any replica is reopened.

## Stalls

RocksDB's write stalls are off, and a sync waits on its worker while flushes or compactions are behind. Appends to the write-ahead
log stay in memory until the sync. Syncs no longer run on the event loop while they are fast, because the first slow one blocked
every group of the server. That gives up the gain in [metadata-speed.md](metadata-speed.md), which needs syncs under 100 µs.
Reads that miss the cache, and the creation of a log file every 16 MiB, still run on the event loop.
