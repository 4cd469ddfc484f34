# The kernel answered from an outdated size

- **Found by** a fault tester (a model).
- **Symptom.** After another mount had changed a file's size, asynchronous reads returned a false end of file. `FIONREAD`, `SEEK_END` and
  the position after an append were stale.
- **Cause.** The kernel uses its cached size without a request, and nothing updated it.
- **Fix.** A call that changes the size returns only once every mount that has the file open has told its kernel
  ([kernel-cache.md](../kernel-cache.md#sizes)).
- **Cost.** An append to a file that is open on another mount takes 751 µs instead of 79. Eight mounts extend one file at about half the
  speed.
- **Concurrent changes** made reads through the page cache return zeros. See [padded pages](../padded-pages.md).
- **Too small a size** (found by a tester, a model) followed an asynchronous write that raced with a shrink, and the next `RWF_APPEND` overwrote that write. `fuse_direct_IO` raises the size only for a write that
  extended it at its submission. The mount now raises it before the reply to each write whose call may precede a lowering: `test_an_append_follows_an_asynchronous_write_that_has_raced_with_a_shrink`.
- **Limits.** A paused mount, `FIONREAD` during a concurrent change, and the position after an append are [the kernel's](../kernel-limits.md).
- **Tests.** `test_the_cached_size_follows_every_change_of_another_mount`,
  `test_the_position_after_an_append_includes_the_earlier_append_of_another_mount`,
  `test_seek_to_the_end_sees_each_truncation_while_other_processes_call_stat`.
