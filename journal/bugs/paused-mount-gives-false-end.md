# A paused mount gave a false end of file (L10, partly open)

- **Found by** a tester (a model).
- **Symptom.** A mount is stopped, and another appends to a file that it has open. `io_submit`, `sendfile` and `copy_file_range` at the old end returned 0.
- **Cause.** The kernel compares their offset with its cached size, and sends no request. The supervisor dropped only the pages.
- **Fix.** The supervisor then raises that size to 2^62, so the calls send requests. A counter in the shared memory makes the mount lower the size before it serves any later request.
- **Cost.** `statx` with `AT_STATX_DONT_SYNC` [shows that size](paused-mount-gives-huge-size.md) during the pause. Afterwards the mount checks the size of each file that is open only for reading. By reading, a thread that gets no processor from the reply to its `SEEK_END` until the supervisor acts, at least 0.2 s later, gets 2^62.
- **Regressions**, found by the testers of the fix (models). A successor lowered the size to the old one in its log, so it now asks the shard first. Correcting 45,000 files at once delayed calls by 28 s, and by 0.1 s with four at a time.
  A detached mount could not lower the size of a file that was only mapped, so its supervisor raises none.
- **Tests.** `tests/cluster/mount/test_paused_mounts.py`.

## What remains

- **A file that is open for writing.** A tester raised every size. An append then starts at 2^62 and failed with `EFBIG`. The mount could recognize that offset, but the kernel would store it as the file position, and compare it with `RLIMIT_FSIZE`.
  No smaller size makes every read send a request. `test_an_asynchronous_read_of_a_writable_file_on_a_paused_mount_sees_an_extension` is an expected failure.
- **A file with a request in progress.** The kernel would discard the reply to a `GETATTR` that precedes the raise, and `SEEK_END` would return 2^62.
- **A mount that is cut off** has the same limits. Since release 0.6.0 it raises the sizes itself, 100 to 150 ms after a session has expired and so before the shard's revocation at 200 ms. It lowers them once the session is valid (`test_a_read_on_a_cut_off_mount_sees_an_extension`).
  That extends L76 to outages of a shard. Raising them before the expiry was rejected, because an ordinary failover would then do it.
- **A mount that is frozen with its supervisor.** A load or such a read runs no code of dcfs. A supervisor outside the mount's cgroup would cover a frozen container, but not a frozen machine or two `SIGSTOP`s.
  It was rejected: the supervisor and its successors would escape the limits and the `stop` of that cgroup, and a container cannot write outside its own.
