# `mmap` beside an unaligned write of the same process hung for good

- **Found by** a tester (a model).
- **Symptom.** One thread mapped a file while another overwrote 2 MiB of it at offset 100. Neither call returned, and the process kept its locks.
- **Cause.** A shared `mmap` of a handle with `direct_io` waits for the inode's parallel writes, and holds the lock of its address space meanwhile. The mount needs that lock to read the rest of the split block from the caller's buffer.
- **Fix.** A mount that allows such mappings no longer sets `FOPEN_PARALLEL_DIRECT_WRITES`, so the kernel has nothing to wait for. Descriptors from before an upgrade keep the flag.
- **Cost.** Synchronous overwrites of one file through one mount take turns, as extending writes always have. On a busy machine, eight threads fell from about 700 to 400 writes of 1 MiB a second, and from about 1,070 to 340 of 4 KiB with `O_DSYNC` (medians of three runs). `readonly_mmap` keeps the flag.
- **Rejected.** A timeout for the inspection. Each such write would stall and return a short count, and by our reading the kernel needs the same lock itself to pin a buffer that is not resident.
- **Test.** `test_a_mapping_by_another_thread_blocks_no_unaligned_write`.
