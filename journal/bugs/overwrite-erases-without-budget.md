# Overwriting a fragmented file stalled every replica

- **Found by** the metadata tester and the stress tester (models).
- **Symptom.** One write over 1.5 million small extents delayed reads of unrelated files by 7 s, and caused elections.
- **Cause.** A commit erased all extents that it covered in one log entry. Only truncations, holes and purges had a budget.
- **Fix.** A commit has a budget too. A new extent that exceeds it is pending in the inode's record, where it hides the old ones, until `continue_discard` has erased them. The write is visible in its own entry, so no state shows zeros. Compaction's `replace_extents`, the extended attributes of a purge, and the locks and leases of a closed session count against a budget as well. Commands of version 1 keep their effect.
- **Cost.** A field in the inode record. `st_blocks` includes the hidden extents until they are erased. A file with 1,024 pending extents delays its own next change.
- **Rejected.** Moving each overwritten range to a new extent map: a commit of many short extents would add as many permanent ranges to the inode.
- **Test.** `FragmentedFileTest` in `tests/unit/metadata/overwrite_test.cpp`, and `ASessionWithManyLeasesIsClosedInBoundedSteps`.
