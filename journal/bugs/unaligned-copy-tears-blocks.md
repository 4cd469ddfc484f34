# An unaligned copy beside another writer tore blocks (L75)

- **Found by** the tester of the connectors (a model).
- **Symptom.** One process copied 2 MiB to offset 100 with `copy_file_range` or `sendfile`, another wrote elsewhere in the file, and a second mount loaded a mapping of it. Readers saw blocks with 100 new bytes, and the copy took 12 s.
- **Cause.** The kernel writes each 64 KiB in a call of its own, and unlocks the inode between them. The mount locked the split block meanwhile. The other writer took the inode's lock and waited for a lease, whose recall waited for that block. After 2 s the mount took the copy for ended.
- **Fix.** The mount reads the call's arguments, takes the rest of the block from the source file, and locks nothing. It first compares the preceding bytes with the request. The longest copy then took 0.75 s.
- **Rejected.** A short count at the block boundary: the kernel sends the rest of its pipe alone. Ending the lock when another writer arrives tears more blocks.
- **Cost.** One more read of the source and about six of `/proc` for each 64 KiB of an unaligned copy. A call can also write the rest of its last block if a signal arrives between the mount's check for one and its reply, or if its source is truncated.
- **Regression**, found by the tester of the fixes (a model). The kernel cuts `copy_file_range` at the source's size at its start, so a copy of a growing file overwrote bytes after its count. The mount now takes the length from the request that it has declined: `test_a_copy_of_a_growing_file_writes_only_its_count`.
- **Limit.** `splice` from a pipe, a copy between two mounts, and a caller that the mount may not trace, still lock the block.
- **Tests.** `test_an_unaligned_copy_beside_another_writer_tears_no_block`, `test_an_unaligned_copy_writes_exactly_its_range`.
