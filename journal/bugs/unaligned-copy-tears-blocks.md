# An unaligned copy beside another writer tore blocks (L75)

- **Found by** the tester of the connectors (a model).
- **Symptom.** One process copied 2 MiB to offset 100 with `copy_file_range` or `sendfile`, another wrote elsewhere in the file, and a second mount loaded a mapping of it. Readers saw blocks with 100 new bytes, and the copy took 12 s.
- **Cause.** The kernel writes each 64 KiB in a call of its own, and unlocks the inode between them. The mount locked the split block meanwhile. The other writer took the inode's lock and waited for a lease, whose recall waited for that block. After 2 s the mount took the copy for ended.
- **Fix.** For each part, the mount reads the call's arguments and the rest of the block in the source, and compares the preceding bytes with the request. If someone waits for the block while the thread is blocked in that call, it writes that rest and releases the lock. The longest copy then took 1.1 s.
- **Rejected.** A short count at the block boundary: the kernel sends the rest of its pipe alone. Ending the lock when another writer arrives tears more blocks.
- **Regressions**, found by the testers of the fixes (models). The first version always wrote the rest of the block. A call that a signal ended, or a `copy_file_range` whose source grew, then overwrote bytes after its count, and a later write of the same bytes was skipped. A move within one file overwrote its own source.
  A check for a pending signal left 7 of 20 calls wrong. The kernel checks for signals before it waits for the inode's lock, so the rest is now written only in that wait. A copy's length comes from the request that the mount has declined.
- **Cost.** One more read of the source and about six of `/proc` for each 64 KiB of an unaligned copy.
- **Limit.** `splice` from a pipe, a copy between overlapping ranges, and a caller that the mount may not trace still unlock the block after 2 s. [L105 and L106](copy-publishes-half-block.md) were two more cases.
- **Tests.** Those with `copy` in their names in `test_split_calls.py`.
