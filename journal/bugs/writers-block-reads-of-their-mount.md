# Many writers blocked the reads of their mount

- **Found by** a fault tester (a model).
- **Symptom.** Beside 128 writers on a mount, a read took 4 s and a listing up to 29 s.
- **Cause.** The kernel has one request queue for each mount, and the mount stopped reading it while writes waited for memory.
- **Fix.** The mount buffers the write and delays its reply ([overload.md](../overload.md#reads-behind-writes)). The reader's p99 fell from
  4,337 to 63 ms.
- **Cost.** Waiting writes take up to 32 MiB beyond their share, so a mount with a limit of 64 MiB took 109 MiB. While stripes drain, that is now at most an eighth of the share, and it takes 79 MiB:
  `test_many_writers_keep_a_mount_within_its_memory_limit`. With a limit under 585 MiB, reads therefore wait behind a smaller burst of new writers. The default is unchanged.
- **Still open.** Another mount's `stat` waits for a commit of each file:
  `test_a_listing_of_files_that_are_being_written_takes_at_most_5_seconds`.
- **Test.** `OverloadTest.ManyWritersDelayNeitherReadsNorSmallSynchronousWritesOfTheirClient`.
