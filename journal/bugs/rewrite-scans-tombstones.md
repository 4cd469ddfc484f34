# Rewriting a strided file stalled every replica

- **Found by** the metadata tester and the stress tester (models).
- **Symptom.** A job truncated a 4 MB file of 60,000 small records and wrote it again. Every replica's control thread spun, and reads of unrelated files gave `EIO`.
- **Cause.** Each extent of a commit scans for its successor, and RocksDB steps over every tombstone that the truncation left: 2,048 x 60,000 steps in one log entry.
- **Fix.** `EmptyRangeCache` remembers where a scan stepped over many tombstones and found no key, and a write divides such a range. It is below the state machine, so it also covers listings, reads of extents and any order of writes, and changes no result. Tables that are dense with tombstones are compacted at once, which bounds the first scan.
- **Cost.** One map lookup for each written key and each scan, and earlier compactions after mass deletions.
- **Rejected.** One remembered gap in `StateCache` needs ascending extents, and is lost with each batch.
- **Test.** `TombstoneTest` in `tests/unit/raft/tombstone_test.cpp`.
