# Upgrading a mount, and surviving its crash

## The problem

Each client fix needed an unmount of every host, and a killed mount failed every job on its host until somebody unmounted it.

## Upgrade

| Option | Result |
| --- | --- |
| A new process gets `/dev/fuse` over a socket | It has the cgroup, limits and log of the administrator's shell, and a service manager sees its process end. Not built. |
| Treat an upgrade as a crash after a commit | Changes in flight fail, and all pages are dropped. Not built. |
| Invalidate all pages first, and pass no lease | A deferred page read keeps its page locked, so a busy mapping blocks the invalidation. Not built. |
| **`execve` in the same process, with the tables in a memfd** | The servers notice nothing, so it works with those of 0.3.0 too. |

- The mount cannot simply stop reading: operations in progress need write-backs and the later parts of split calls. So it reads and defers.
- The shards ignore a renewal whose number or progress count is lower than an earlier one, so those counters must continue.
- The announcement of the pause released the write lease of a file whose dirty pages were being invalidated, and their write-back then aborted the mount. That code was written for libdcfs, which has no pages.
- The first version sent `SIGKILL` to the previous supervisor. With the new program paused for 24 s and a dirty page, a load then showed old bytes in 2 of 4 runs.
  Since that supervisor finishes its blocked invalidation and exits by itself, 11 of 11 runs gave `SIGBUS`. The kernel path that the signal aborts was not identified.

## Crash

| Option for requests in flight | Result |
| --- | --- |
| `FUSE_NOTIFY_RESEND` | Needs Linux 6.9. |
| Copy the header to shared memory after `read` | `SIGKILL` takes effect at the return from a system call, which is exactly that gap. Not built. |
| **`readv` with the first segment in shared memory** | No gap. The same gap follows each reply, so the successor probes each id with an empty reply to its `INTERRUPT`. |

- A new session would lose the locks and make others wait 3 s, so the successor continues the old one. It needs no new command: any logged mutation fences the earlier request ids.
- Fetching the sizes before serving can deadlock with another client whose recall waits for an unanswered page read. So the log has the known sizes.
- Wrong guess: that continuing the session needs nothing from the shard. Other mounts kept the size of lost appends, because only a revocation had told them.
- Recording the names of every stream's last reply broke the memory limit with 300 open streams. Only the 16 latest keep all names.

## Measurements

The longest `stat` during the event, on 32 cores at a load average of about 100, with Linux 7.3:

| Cached inodes | Upgrade | Crash |
| --- | --- | --- |
| None | 55 to 301 ms in 5 runs | 56 to 71 ms in 4 runs |
| 20,000 | 92 to 151 ms in 3 runs | 65 to 198 ms in 3 runs |

The cost for ordinary calls is below the noise of that machine. In six alternating runs, 0.3.0 and this version took 37 to 146 and 33 to 150 us for `stat`,
28 to 56 and 29 to 47 us for a 4 KiB `write`, and 9.3 to 15 and 9.9 to 17 us for a cached 4 KiB `read`.

The audit scenario `mount_takeovers` checked 82,364 calls during 48 upgrades and 8 crashes. No result was wrong, and 14 calls failed, all on the killed mount.

No older kernel was run. The tests also run with `readonly_mmap` and `loop_syncfs`, which select the paths of those kernels.

## An append that overwrote an asynchronous write

A tester (a model) raced `io_submit` with another mount's shrink during continuous upgrades. In 18 of 2,295 races the kernel's size stayed too small, and the next `RWF_APPEND` overwrote the write.
The successor did not know that a queued write could be older than the last lowering. Assuming so at each takeover left 1 of 1,643. The request gate also let the mount's own `removexattr`,
which shows that all earlier writes have arrived, overtake a deferred write. With both fixed, 0 of 4,452 races failed.
