# A read of a fragmented file exceeded memory_limit

- **Found by** the metadata tester (a model).
- **Symptom.** One read of a 2 MB file with 250,000 extents took a mount with a limit of 64 MiB to 590 MiB.
- **Cause.** Each extent had its own fetch, all started at once, and each returned buffer kept a whole block in memory.
- **Fix.** Extents that are adjacent in their stripe share a fetch. A read or read-ahead starts at most 512 at once, and short buffers are copied together. The metadata cache now also counts the lengths of names.
- **Tests.** `FragmentedReadTest`, `test_a_fragmented_read_stays_within_the_memory_limit`.
