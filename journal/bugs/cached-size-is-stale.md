# The kernel answered from an outdated size

- **Found by** a fault tester (a model).
- **Symptom.** After another mount had changed a file's size, asynchronous reads returned a false end of file. `FIONREAD`, `SEEK_END` and
  the position after an append were stale.
- **Cause.** The kernel uses its cached size without a request, and nothing updated it.
- **Fix.** A call that changes the size returns only once every mount that has the file open has told its kernel
  ([kernel-cache.md](../kernel-cache.md#sizes)).
- **Cost.** An append to a file that is open on another mount takes 751 µs instead of 79. Eight mounts extend one file at about half the
  speed.
- **Still open.** Paused mounts, [some unprivileged ones](user-mount-cannot-open-its-files.md), and concurrent changes: see [the limits of a
  mount](../../docs/posix.md) and `tests/cluster/test_known_issues_earlier.py`.
  Nothing was tried for a paused mount, where the kernel sends no request, or for a change during a write, which makes the kernel discard the replies that lower the size (`fuse_write_update_attr`).
  Nor for the position after an append, which `generic_write_checks_count` takes from the cached size before any request.
- **Tests.** `test_the_cached_size_follows_every_change_of_another_mount`,
  `test_the_position_after_an_append_includes_the_earlier_append_of_another_mount`,
  `test_seek_to_the_end_sees_each_truncation_while_other_processes_call_stat`.
