# A client went on changing files after it had lost a lock

**Found by** the mount, library and client testers (models).

**Symptom.** After a pause of 3 s, in which another client took its lock, a process could still truncate the file, unlink or rename other
files, and unlock. SQLite lost a committed row. A truncation also succeeded on a descriptor that had lost writes, and a read from the
page cache on one that had lost its lock.

**Cause.** Only reads and writes checked the handle, and nothing checked the process.

**Fix.** Each change names its `Caller`. `LockTable` keeps a lost lock until it is closed, and fails its holder's changes and lock requests.
The deadline of a holder's request ends with the validity of the lock's session, so a request that is in flight, to any shard, is not
logged after a revocation. A mount counts the locking process as a holder, and the opener of the descriptor and its descendants while they
have the file open. The locking process alone would miss shell scripts, where `flock` exits at once. A `GETATTR` with a handle fails like a read.

**Cost.** The changes of a lock holder wait while the lock's shard is unreachable, or a round trip takes over 1.3 s. The mount reads `/proc`
for each lock, and for each change while a lost lock is open.

**Mappings of other files.** The loss of a lock drops the mount's writable pages. A read of pages names the faulting thread, and through an `O_RDWR` descriptor it now
fails like a change: `test_a_process_that_has_lost_a_lock_changes_no_mapped_file`. The cost is that the holder's loads through such a descriptor raise `SIGBUS` too.

The tester of the late fixes (a model) got round that by loading the page through an `O_RDONLY` mapping first. The check now applies to each page that is read under the
write lease, whichever handle loads it: `test_a_process_that_has_lost_a_lock_changes_no_page_that_it_loads_through_a_read_only_mapping`. So those loads raise `SIGBUS` too.

**Open.** `fuse_page_mkwrite` and `filemap_map_pages` send no request, and a write-back names no storing process. So the holder can still use a page that
another process has loaded since, or one from before its mount learnt of the loss:
`test_a_process_that_has_lost_a_lock_changes_no_page_that_another_process_has_loaded`.

No fix was built, because the kernel leaves only ones that hurt others. `do_shared_fault` and `wp_page_shared` (mm/memory.c) make a cached page writable after
`fuse_page_mkwrite` (fs/fuse/file.c), which only waits for a write-back. The page has one dirty bit for all processes, and a paused mount cannot unmap it. Failing the
write-back would discard the stores of processes that have lost nothing, and refusing their reads of pages would kill them with `SIGBUS`.

**Tests.** `LossTest`, `tests/cluster/test_lock_loss.py`. `ARevokedLockCostsNoWritesAndNoOtherLock` now expects `EIO` for the other file until the close.
