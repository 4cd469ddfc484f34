# The kernel's cached inodes took memory without a limit (O26, partly open)

- **Found by** a tester (a model).
- **Symptom.** A `stat` of 200,000 files took a mount with a limit of 64 MiB to 322 MiB. From about 300,000, a restart took too long to keep the locks.
- **Cause.** The mount has records for each node until its `FORGET`, and nothing asked the kernel for one.
- **Fix.** Above a quarter of `memory_limit`, each new reference makes four nodes candidates for `FUSE_NOTIFY_PRUNE`, in turn. That evicts only unused nodes, like memory pressure.
- **Cost.** A working set of over 175,000 files needs more lookups with the default limit, and an evicted file loses its cached pages.
- **Open.** Kernels before 6.18 lack that notification. `FUSE_NOTIFY_INVAL_ENTRY` was not used for them: it also detaches entries that are in use, with the mounts on them.
- **Test.** `test_cached_inodes_stay_within_the_memory_limit`.
