# On Linux 6.12, a starved thread cost mapped stores

**Found by** a reviewer of the code (a model).

**Symptom.** If a thread in a truncation, `fsync` or `close` got no processor for 250 ms during a recall, stores were lost, with an error.

**Confirmed in the source of 6.12.124.**

- `fuse_set_nowrite` (fs/fuse/dir.c) stops `fuse_flush_writepages` until the same thread releases it. `fuse_do_setattr` and `fuse_sync_writes` sleep in between.
- `fuse_writepage_locked` (fs/fuse/file.c) queues a copy of the page and ends the page's write-back at once. `fuse_launder_folio` waits only for a dirty page,
  so an invalidation returns while the copy is still queued.
- Both callers hold the inode's lock, for which the mount therefore waits.

**The 250 ms were the mount's, not the kernel's**. Without a limit, a recall would deadlock with an owner of that lock who waits for a page.
A truncation now [drops the writable pages first](truncation-returns-early.md), which leaves `fsync` and `close` as the usual triggers.

**Fix.** The mount asks the kernel instead of giving up. `fuse_direct_io` takes the inode's lock only if its range has a pending write-back, so every 250 ms another thread
makes a direct read of the writable pages with a null buffer. The first that returns ends the wait. A mount that cannot open the file still gives up.

**Wrong guess.** I assumed that recent kernels never reach the probe. On 7.3 they do, and it blocked behind an `io_submit` that waited for a page: a tester (a model) saw stalls of 25 s.
I first blamed the [lowering of sizes](../padded-pages.md), whose timeout is the same. From 6.16 the mount does not probe, and the longest call of that workload in 60 s took 0.5 s. No test here reproduces the stall.

**Test.** `test_a_thread_that_starves_in_fsync_loses_no_store` needs such a kernel. With the mounts on Debian's 6.12.124 under QEMU and the servers outside, it failed on 0.3.0,
where the other mount also read an old byte, and passed with the fix. Each ran once.
