# `utimes` and `sync` broke the write lease of a mapped file

- **Found by** the tester of the mount's fixes (a model), by reading. It is a regression of the fix that keeps mapped pages in `utimes`.
- **Symptom.** The holder of an `F_SETLEASE` write lease got `SIGIO`, if the file had pages that may be dirty.
- **Cause.** The mount opens the file for `sync_file_range`, and each open breaks such a lease. That call refuses an `O_PATH` descriptor.
- **Fix.** If the `fdinfo` of the file's only opener shows a lease, the mount duplicates that descriptor with `pidfd_getfd`. It does not wait for the duplicate's `close`,
  which needs the inode's lock.
- **Rejected.** Dropping the pages of a leased file, which loses the bytes of direct reads into mappings.
- **Cost.** Such a write-back first reads the opener's `fdinfo` files.
- **Variant.** If the opener no longer has the descriptor, the mount searches all processes: `test_utimes_keeps_the_write_lease_of_a_mapped_file_whose_opener_has_exited`, which failed before.
- **Still open** if the holder cannot be traced, or has only a mapping left: `test_utimes_keeps_a_write_lease_on_a_mount_that_cannot_trace`. Linux has no other way to another
  process's open file. A lease that is set during the call can be broken too.
- **Test.** `test_utimes_keeps_the_write_lease_of_a_mapped_file`, which was an expected failure.
