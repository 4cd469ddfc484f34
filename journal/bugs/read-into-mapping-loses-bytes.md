# Bytes that were read into a shared mapping were lost

- **Found by** the client tester (a model).
- **Symptom.** One process read a file into a mapping of another, while a second process on the same mount called `mmap` on that target. About 260 pages
  of 8 copies of 64 MiB stayed zero, although `read`, `msync` and `fsync` succeeded.
- **Cause.** The kernel pins a buffer's pages when it sends the request. Each `mmap` of a `direct_io` file drops all of its pages and ignores pins, so
  the reply landed in pages that had left the file. A recall does the same.
- **Fix.** While a mount has a writable mapping, it looks up the buffer of each read in the caller's page table. Unless that is private memory, it stores the
  data through the caller's address space, until it can read it back, and then replies.
- **Rejected.** Opening writable files without `direct_io`, which would send every write through the page cache.
- **Cost.** On such a mount each read takes a worker thread and three reads of `/proc`.
- **`O_DIRECT`** reads were left out, because the request may be asynchronous while its thread sleeps in another read. They are now covered: only a thread's
  latest request is stored, and its next one waits for that. While a mount has a writable mapping, an asynchronous read of a thread that does not sleep
  takes up to 5 ms of that thread's processor time longer. The test is `test_a_direct_read_into_a_mapping_loses_nothing`.
- **Reads of attributes** dropped the pages too: the kernel after a new modification time, and the mount for another client's `stat` of a file with holes. While a file has writable pages, the mount
  now makes the kernel discard `GETATTR` replies, whose values `stat` still gets, and puts the kernel's cached time into entries. For another client it only writes the pages back.
  All four cases of `test_an_asynchronous_read_into_a_mapping_survives_reads_of_its_attributes` failed before.
- **Late replies.** The kernel applies a reply when its caller next runs, which can be after a writable open and its first page. So replies are protected from the open on, and an open with `O_RDWR` waits until the threads with an earlier reply have applied it.
  The first page cannot wait instead, because such a thread would wait for that page's lock. The first guess was that any late `stat` loses bytes, but two tests of that passed without the fix: the open's own `GETATTR` makes the kernel discard earlier replies.
  Only one between that and the `OPEN` counts, and those of `link`, which have no version. `test_an_asynchronous_read_into_a_mapping_survives_a_reply_from_before_the_writable_open` uses `link`, and failed in 2 of 3 runs before.
- **Rejected.** `FOPEN_DIRECT_IO` on all descriptors with `FUSE_EXPLICIT_INVAL_DATA`. Every read-only `mmap` would then drop all pages, which [costs 165 ms instead of 2.4](../kernel-cache.md#keeping-pages-across-opens) for a batch of samples. It was not built.
- **Open.** Asynchronous reads, reads of another file system's devices, and calls that cannot be inspected still lose such bytes. A request has no address
  (`fuse_read_in`), and `fuse_file_mmap` calls `invalidate_inode_pages2` without any request. An io_uring entry may be that of a finished read, so storing
  through it could corrupt the process. `test_an_asynchronous_read_into_a_mapping_loses_nothing` is an expected failure.
  No fix was tried for them. Nor can the mount give an error, because neither the request nor `invalidate_inode_pages2_range` tells it that a dropped page was pinned.
- **Test.** `test_a_read_into_a_mapping_survives_other_mappings_of_its_file`.
