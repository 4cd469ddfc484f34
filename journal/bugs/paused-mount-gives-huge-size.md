# A paused mount showed the size 2^62 (L76, open for `statx` and `SEEK_END`)

- **Found by** a tester (a model). The [fix of L10](paused-mount-gives-false-end.md) caused it.
- **Symptom.** During a pause, `FIONREAD` reported no bytes in an unchanged file.
- **Cause.** The supervisor raised the cached size to 2^62, and `FIONREAD` returns the low 32 bits of that size minus the position.
- **Fix.** The mount records each size that it gives the kernel for a read-only file, and the supervisor keeps its low 32 bits.
- **Cost.** One map lookup for each reply with attributes.
- **Remains.** `statx` with `AT_STATX_DONT_SYNC` returns all 64 bits of the size with which the kernel also ends reads. The supervisor cannot know whether the file has changed, so only bringing L10 back would end that.
- **`SEEK_END` is reachable where sizes are raised.** With [the reverted fix for cut-off mounts](paused-mount-gives-false-end.md#reverted-a-cut-off-mount-raises-the-sizes-itself), callers at `nice 19` on a busy host got 2^62 147 times in 10 outages.
  The supervisor's raise has the same race, with a margin of at least 0.2 s instead of 0.1 s. That trigger was not tried, and has no test.
- **Tests.** `test_fionread_on_a_paused_mount_gives_the_size_of_an_unchanged_file`. `test_a_cached_statx_on_a_paused_mount_gives_the_size_of_an_unchanged_file` is an expected failure.
