# Restriping enlarges a sparse file until the cluster is full

**Open. Found by** the data tester (a model), without any fault, in one run with one control.

**Symptom.** A file had 70,000 records of 64 bytes, 8 MiB apart, on 11 servers. A twelfth server made its 35 stripes of 6.3 MB into 58,050 of 714 MB, of 785 MB raw.
Another file's write got `ENOSPC`. After two losses the cluster stayed `critical` for the 90 s of the run.

**Cause.** A client packs fragments of many segments into one stripe, but `compact_range` copies each segment alone, into at least 12 KiB. `should_rewrite` accepts an obsolete
shape without comparing sizes, and `CopyBudget::run_copy` admits every unprotected copy for efficiency, as if it freed space.

**Tried.** No fix, for lack of time. All live extents of a source stripe should be copied together, and a copy that exceeds its sources' raw share should be charged to the budget.

**Test.** `RestripingKnownIssueTest.WideningDoesNotEnlargeASparseFile`, expected to fail.
