# `link` gives `ENOENT` for a file that exists (open)

- **Found by** the client tester (a model) for a name that other mounts replace, and by a developer (a model) for a link that is being removed.
- **Symptom.** Two processes on one mount link a file and remove their links, one of them across shards, while a third calls `fstat`. About 1% of the `link` calls fail. Without the `fstat`, none of 1,200 did. If two other mounts keep replacing the name, 40% fail.
- **Cause, by reading.** A `stat` that the shard answers after an unlink gives the kernel a link count of 1. If that reply is processed before the unlink's, `fuse_entry_unlinked` (`fs/fuse/dir.c`) lowers it to 0, and `vfs_link` (`fs/namei.c`) refuses a waiting `link` without a request. In the second case the count is truly 0: the kernel sends only the inode that it has looked up, so the mount cannot link the name's new file. Local file systems have that race too.
- **Not built.** Ordering the replies does not order the threads that process them. Making the kernel discard the attributes leaves the time until the unlinking thread runs, and also discards the size, on which the page cache relies.
- **Test.** `test_a_file_can_be_linked_while_its_other_links_are_removed`, which failed in 4 of 4 runs.
