# Restriping enlarges a sparse file until the cluster is full

**Found by** the data tester (a model), without any fault, in one run with one control.

**Symptom.** A file had 70,000 records of 64 bytes, 8 MiB apart, on 11 servers. A twelfth server made its 35 stripes of 6.3 MB into 58,050 of 714 MB, of 785 MB raw.
Another file's write got `ENOSPC`. After two losses the cluster stayed `critical` for the 90 s of the run.

**Cause.** A client packs fragments of many segments into one stripe, but `compact_range` copies each segment alone, into at least 12 KiB. `should_rewrite` accepts an obsolete
shape without comparing sizes, and `CopyBudget::run_copy` admits every unprotected copy for efficiency, as if it freed space.

**Fix.** One copy takes the following segments that need a rewrite too, until it has 1 MiB or 1,024 extents, the most that one log entry replaces.

The first design collected segments while awaiting their locks. It was dropped before it ran, because it could lose a write: `ReplaceExtents` takes any extent of a source stripe as
unchanged, and a commit between two listings could overwrite the first segment with a stripe that the second then lists. A batch is therefore listed without suspending, and ends at a locked segment.

Skipping a widening that enlarges its sources was rejected: the shape would stay obsolete, and be scanned for ever.

**Tests.** `RestripingTest.WideningDoesNotEnlargeASparseFile`, which failed before, and `SparseRecordsInRandomOrderStayPackedAndKeepConcurrentOverwrites`.
