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
- **A mount that is cut off.** The one fix was reverted, as described below. `test_an_asynchronous_read_on_a_cut_off_mount_sees_an_extension` is an expected failure.
- **A mount that is frozen with its supervisor.** A load or such a read runs no code of dcfs. A supervisor outside the mount's cgroup would cover a frozen container, but not a frozen machine or two `SIGSTOP`s.
  It was rejected: the supervisor and its successors would escape the limits and the `stop` of that cgroup, and a container cannot write outside its own.

## Reverted: a cut-off mount raises the sizes itself

Commit aecd4ca2 raised the sizes of a shard's idle read-only files 100 to 150 ms after its session had expired, and so before the revocation at 200 ms. It lowered them once the session was valid.
A mount cannot tell that it is cut off from an outage of the shard, so every outage then exposed [L76](paused-mount-gives-huge-size.md). The fix assumed that a `SEEK_END` uses its reply within 100 ms, which nothing enforces.
A tester (a model) stopped 4 of 6 servers for 4 s, beside calls on an unchanged read-only file of 10,000 bytes:

| Call | Results of about 2^62 with the fix | Release 0.5.3 |
| --- | --- | --- |
| `lseek(SEEK_END)`, 18 callers at `SCHED_IDLE` on a busy core, 6 outages | 28 | 0 |
| The same at `nice 19`, beside 8 busy processes, 10 outages | 147 | 0 |
| `statx` with `AT_STATX_DONT_SYNC`, at any priority | During the outage and up to 1 s after it | 0 of 462 |

That is a new wrong answer of an ordinary call under default settings, which is worse than the old end of file that asynchronous reads see. Raising the sizes before the expiry would extend it to ordinary failovers.
After the revert, the first row gave 0 in 6 outages. `test_a_read_on_a_cut_off_mount_sees_an_extension` was removed with the fix.
