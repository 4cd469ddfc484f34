# The piece store

## Problem

A drive of 64 MiB to many TB holds immutable pieces of 4 KiB to 1 MiB. The index must load without reading data, survive
power loss, report damage instead of hiding it, and keep working when the drive is full. `docs/design/formats.md` has the
result. The alternatives in the next section were rejected by reasoning, not built.

## Decisions

- **A ring with incremental compaction**, not a log with checkpoints. A checkpoint of 4 million pieces is one write of 150 MB,
  and needs a second area of that size. The ring copies the live records of 16 blocks for each committed block while it
  exceeds twice its live size plus 4 MiB. Its fixed 2.5% of the drive suits 4 KiB pieces, and is mostly unused with large ones.
- **Every batch starts a new block.** Appending to the last block would let a torn write destroy acknowledged records.
- **Blocks are chained by checksum.** Sequence numbers are not enough: if block k of a torn batch is lost and k + 1 survives,
  the next commit fills k, and the following recovery would replay the old k + 1, whose space may have been reused.
- **The head goes to the superblock lazily**, at most every 200 ms. Writing it before each acknowledgement would narrow the
  last ambiguity between a torn and a damaged batch, but adds a write to every commit.
- **Checksums of pieces under 128 KiB are in the journal record**, because a checksum block would double a 4 KiB piece. Larger
  pieces keep theirs behind the data, because in the journal they would make loading read gigabytes. A 4 MiB cache, filled by
  writes and reads, makes a read one operation. A miss on a data piece adds one block.
- **A cancelled write keeps its blocks** until the device completes it. Otherwise it could land on the next piece.

## io_uring on tmpfs

io_uring hands tmpfs I/O to worker threads. `drive_benchmark throughput PATH` ran both variants alternately, three times
each, on 32 AMD EPYC cores with a load average of up to 29. The figures are CPU-s/GB for the whole store, without computing
checksums.

| | tmpfs, `preadv` and `pwritev` | tmpfs, io_uring | ext4, io_uring (two runs) |
| --- | --- | --- | --- |
| 1 MiB writes, new space | 0.60, 0.70, 0.67 | 0.86, 0.69, 0.96 | 0.20, 0.24 |
| 1 MiB writes, reused space | 0.19, 0.29, 0.29 | 0.36, 0.35, 0.43 | 0.10, 0.20 |
| 128 KiB reads, depth 1 | 0.12, 0.21, 0.31 | 0.31, 0.46, 0.44 | 0.45, 0.49 |
| 128 KiB reads, depth 16 | 0.13, 0.21, 0.27 | 0.38, 0.38, 0.40 | 0.25, 0.18 |

Files on tmpfs therefore use plain system calls on the event loop. The cost is that the copy occupies the loop, so a server's
memory drives share one core: 3.3 to 8.2 GB/s of reads. New tmpfs pages cost two to three times as much as reused ones, which
is one reason for best-fit allocation: it takes freed space before untouched space.

## Index

`drive_benchmark index PATH` on tmpfs, one run: 4 million pieces of 4 KiB in 1,000 groups load in 2.0 s from 242 MiB of
journal, and take 48 bytes of memory each. An entry has 24 bytes, and this count leaves each slot's hash table about half
full, near its worst case. A sorted vector would be smaller, but stripe ids arrive in no order.

## Do the tests detect errors?

Four safeguards were removed, one at a time. The tests failed without the sync between data and record, without the checksum
chain, and without persisting the tail before reusing ring blocks. They passed when only the newer superblock's tail was
respected, so `EitherSuperblockSufficesAtAnyTime` now recovers from each copy after every commit, and fails on that change.
