# `link` gave `ENOENT` for a file that exists (partly open)

- **Found by** the client tester (a model) for a name that other mounts replace, and by a developer (a model) for a link that is being removed.
- **Symptom.** Two processes on one mount link a file and remove their links, one of them across shards, while a third calls `fstat`. About 1% of the `link` calls fail. Without the `fstat`, none of 1,200 did. If two other mounts keep replacing the name, 40% fail.
- **Cause, by reading.** A `stat` that the shard answers after an unlink gives the kernel a link count of 1. If that reply is processed before the unlink's, `fuse_entry_unlinked` (`fs/fuse/dir.c`) lowers it to 0, and `vfs_link` (`fs/namei.c`) refuses a waiting `link` without a request. In the second case the count is truly 0: the kernel sends only the inode that it has looked up, so the mount cannot link the name's new file. Local file systems have that race too.
- **Fix.** `LinkRemovals` knows each removal of one of several links, until its thread has slept, sent a request or computed for 20 ms since the reply. Meanwhile no reply lowers the
  kernel's count: the kernel is made to discard the reply to a lookup or a `stat`, whose caller still sees the true count. The mount's own refresh,
  and a seek or a cached read while the kernel's size may be too large, need their size applied, and get the count from before. The removal itself
  discards the replies in progress in the same way.
- **Cost.** Such a removal reads the file's attributes first, usually from the cache, and `/proc` once.
- **Test.** `test_a_file_can_be_linked_while_its_other_links_are_removed`. It had stopped failing on an idle machine, so it now delays the unlinking thread and checks the cached count
  too. It failed in 5 of 5 runs without the fix.
- **Regression**, found by the tester of the client fixes (a model). Lookups first got the old count too. If the first remover kept computing, another process's unlink of the last name
  then left the kernel with 1, and sent no `IN_DELETE_SELF`: `test_the_removal_of_the_last_link_is_reported_while_the_first_remover_computes`. A reviewer (a model) got the same
  with a `SEEK_END` in those 20 ms, which then always got the old count: that is the test's second case. By reading, it remains if another client shrinks the file or changes its mode in that time.
- **Open.** The replaced name. No fix was tried: `do_linkat` (fs/namei.c) repeats the call only for `ESTALE`, and once, and `vfs_link` gives `ENOENT` itself if another reply has shown the count of 0.
