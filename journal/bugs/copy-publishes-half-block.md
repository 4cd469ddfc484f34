# An unaligned copy published half a block beside an `fsync`, or with a slow source (L105, L106, part of L14)

- **Found by** the tester of the connectors (a model).
- **Symptom.** Beside an `fsync`, an append or a `chmod` of its target, 12 of 122 copies showed a block with 100 new bytes. With another mount's overwrite, such a block stayed (L105).
  Two mounts that copied in opposite directions tore blocks too, and each copy took 20 to 60 s (L106).
- **Cause.** A request that held the inode's lock ended the lock of the split block, but a copy unlocks the inode between its parts. A wait for a page of the source ended it after 2 s.
  The mount also read the source while it held the previous block's lock, for which the source's lease could wait.
- **Fix.** The block stays locked while the thread is in the same call. Before that lock ends, the mount writes the block's rest, and it remembers those bytes until the next part.
  Each part first completes the previous block. A `copy_file_range` from another mount, and a copy between disjoint ranges of one file, are now followed too.
- **Cost.** The copies in opposite directions take 2 s for 2 MiB, because each part waits 50 ms.
  If a signal or a truncation of the source ends a call after others have waited that long, the rest of one block follows its short count. The alternative was a torn block in each such wait.
- **Regression**, found by the tester of the fix (a model). A `copy_file_range` from another mount wrote beyond its count if its source grew. Its length is unknown, so its rest is now written only in the wait for the inode's lock: `test_a_copy_of_a_growing_file_on_another_mount_writes_only_its_count`.
- **Tests.** `test_an_fsync_beside_an_unaligned_copy_tears_no_block`, `test_unaligned_copies_in_opposite_directions_tear_no_block`, `test_an_unaligned_copy_beside_another_writer_tears_no_block`.
- **Open.** Such a copy still publishes half a block if it waits for a page. The next bytes of a `splice` are in a pipe, which the kernel has locked during the request. Where a copy reads its source without the page cache, as in Linux 6.12, a copy within one file should still end the lock.
