# `RWF_APPEND` overwrote another mount's append

- **Found by** a fault tester (a model).
- **Symptom.** `pwritev2` with `RWF_APPEND` overwrote a synced append of another mount. With `RWF_NOAPPEND`, it appended.
- **Cause.** The kernel's request has only the descriptor's flags, and an offset from its cached size.
- **Fix.** The mount reads the call's flags from `/proc/TID/syscall`, and keeps the cached size current
  ([kernel-cache.md](../kernel-cache.md#sizes)).
- **Cost.** That inspection on every extending write did not stand out from the noise of its measurement.
- **Test.** `test_the_append_flag_of_a_call_overrides_that_of_its_descriptor`.

## Asynchronous calls

- **Symptom.** Two mounts that appended through `io_submit` or io_uring lost 6% of their records.
- **Cause.** Their flags are not in the thread's registers. `fuse_write_flags` (fs/fuse/file.c) sends only the descriptor's.
- **Fix.** An extending write blocks its submitter, so the mount reads the control blocks of `io_submit`, or the entries of the process's io_uring
  queues. One counts if its buffer has the request's bytes. If none is found after an append through the same descriptor, a write at the true end
  appends, and one before it fails with `EIO`. The parts of an append run in order.
- **Rejected.** An error for every uninspected write at an earlier size. It would fail plain io_uring writes to a file that several mounts extend.
- **Cost.** Each asynchronous write at a possible end of the file reads the process's memory map and its entries. On a loaded machine, fio's
  extending io_uring writes fell from 7,500 to 1,000 a second at 4 KiB, and from about 570 to 250 at 1 MiB. Writes below the size pay nothing.
- **Remainder.** A mount that may not trace the caller saw no flag, and neither did any mount if the submission of a descriptor's first append was gone. Those writes still overwrote.
  They now succeed only at the true end of the file, and otherwise give `EIO`. [caller-inspection.md](../caller-inspection.md) says how the objection above was met.
  Tests: `test_untraced_writes_with_the_append_flag_append_or_fail`, `test_the_first_append_of_a_descriptor_fails_at_an_outdated_size_if_its_entry_is_reused`, `AppendDetectionTest`.
- **Tests.** `test_asynchronous_appends.py`. Four of its five cases fail without the fix, and the fifth checks that other writes do not append.
- **Regression**, found by a tester (a model). In 0.3.0 that error also failed [disjoint writes to a new file](../caller-inspection.md#disjoint-writes-to-a-new-file). They now succeed if their range is a hole.
  Tests: `test_two_mounts_write_disjoint_ranges_of_a_new_file`, `PossibleAppendTest`.
- **Last cases.** `RWF_NOAPPEND` with a reused entry appended, and an ambiguous append could fill a punched hole or land at the end of a truncated write. All now give `EIO`.
  Tests: `test_a_write_with_the_no_append_flag_whose_entry_is_reused_never_appends` and `FillsNoHoleThatAnotherClientHasPunched`, which fail without the fixes, and `AppendOffsetsTest`.
