# On Linux 6.12, a starved thread can cost mapped stores (open)

**Found by** a reviewer of the code (a model). It was not reproduced, because it needs that kernel.

**Symptom.** If a thread in a truncation, `fsync` or `close` gets no processor for 250 ms during a recall, stores are lost, with an error.

**Confirmed in the source of 6.12.124.**

- `fuse_set_nowrite` (fs/fuse/dir.c) stops `fuse_flush_writepages` until the same thread releases it. `fuse_do_setattr` and `fuse_sync_writes` sleep in between.
- `fuse_writepage_locked` (fs/fuse/file.c) queues a copy of the page and ends the page's write-back at once. `fuse_launder_folio` waits only for a dirty page,
  so an invalidation returns while the copy is still queued.
- Both callers hold the inode's lock, for which the mount therefore waits.

**The 250 ms are the mount's, not the kernel's** (`kMaxWakeUpTime`). Without a limit, a recall would deadlock with an owner of that lock who waits for a page.
A truncation now [drops the writable pages first](truncation-returns-early.md), which leaves `fsync` and `close` as the usual triggers.
