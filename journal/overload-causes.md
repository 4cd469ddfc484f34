# What overload still cost on real processes

Figures are single runs on 12 shared cores of a busy machine. They show causes, and are not results. [overload.md](overload.md) has the design.

## Progress on a slow link

A piece of 1 MiB can take longer to cross a shared link than the read timeout, and only whole replies were progress.

| Option | Result, simulated |
| --- | --- |
| Any received bytes show that the peer is alive | Fixes demand reads, whose probes wait behind the replies. Kept. |
| Also bytes on a paced connection show that the link advances | A stream at 128 KiB/s still failed: no such byte arrived for 54 s, probably because the client's own pacer granted nothing. Removed. |
| **A request to a drive that reports no stall is progressing** | Passes, and deletes two timestamps. `RpcChannel` already fails a connection that does not advance. |

A request that hangs inside a live server is now only rerouted, and never causes `EIO`. That was already so on a busy drive.
Behind a token bucket of 256 KiB/s, twelve direct reads of 1 MiB took 63 s, a stream of 12 MiB 62 s, and a write of 8 MiB 83 s, without error.

## All drives at 2 MiB/s

The second half of the audit's `slow_drives`: 24 files of 24 MiB are written and read back beside its workload, on 28 drives.

| Code | Duration | Longest `write` of the workload | Drives called slow |
| --- | --- | --- | --- |
| Before | 91, 96 s | 50, 24 s | Up to 22 |
| A stripe leaves the window before its last two pieces; busy drives are not reported | 60, 61 s | 17, 20 s | Up to 18 |
| Also the median bandwidth in place of the mean | 50 s | 14 s | Up to 10 while the estimates fell, and 0 after 45 s |

- The drives were about 55% busy. Readers left hot drives 15% for writes, so one piece held a mount's whole window for up to 10 s.
  I had suspected the window's latency signal, but it was below its target.
- Leaving out busy drives passed its simulated test and barely helped on real processes. The mean of the reported bandwidths
  jumped from 2 to 16 MiB/s at single replies, presumably from a drive with an outdated estimate. All others then looked slow.
- The "missing or corrupt" pieces are most likely those of stripes that were deleted while a read waited. Only the server can tell, so it warns.

One read of a file that was being written still took 25 s. A later run of the whole scenario passed without such a warning: its
overload took 62 s, its longest `write` 27 s and its longest read 28 s.

## One deadline for a read

A call that joined an older fetch failed with it, once after 0.2 s. By the code, one that joined a prefetch could wait for two timeouts.
A repetition now counts from the call's first attempt. The first version let an overdue repetition fail at once, so it never learnt that the
stripe was lost, and the next call waited 18 s again. It now gets 2 s. A missing stripe takes 18 s instead of 10 s to fail.

Metadata had the same fault. With all servers paused, each request of the kernel took its own 25 s. A request that directly follows
a timeout now waits only for one failover. Shortening every call after 25 s of silence was not built: it would fail calls while a cluster restarts.

| Time until the error | Before | After |
| --- | --- | --- |
| `sendfile` | 50 s | 26.6 s |
| A page fault | Over 70 s | 28.2 s |
| Four calls on one directory | 25, 50, and twice over 70 s | 25.0, 26.6, 28.2 and **31.4 s** |

## Other faults

| Fault | Outcome |
| --- | --- |
| A drive is truncated 20 times, 5 s apart | One rebuild of its 11 MiB, then probation |
| Three stalls of 1.2 s, of the manager's leader or of all servers, in a grace period of 20 s | Out after 20 and 21 s; after 26 s with stalls of all for 3 s |
| A lease holder cannot reach the drives | Another mount reads after 23 s. Only the holder gets `EIO`. |
| 64 writers on a ninth of a core, 240 servers | No error. The mount reported at least one healthy server as slow. |
| A partition of one server heals after 30 s | Longest write and `fsync` 0.28 s |
| Two leaders have drives of 2 MiB/s, or run for 3 of every 83 ms | Longest call 0.94 and 1.6 s |
| All servers' links at 512 KiB/s | No error; longest call 18 s |
| Twelve crashes of all servers, for 2 to 9 s | No mount was fenced |
| `LostGroupTest` with 59 further seeds | Every `fsck` was clean |

## A loss at high read load

This is E32, with the workload of its test: random reads of 128 KiB at a fixed rate, from 24 drives of 2 MiB/s, for 25 s after one server is killed.
The rebuild has not started by then. One read in 24 is degraded. At 75% load, the survivors then need 0.75 x (23 + 4.5) / 23 = 90% of their bandwidth with
Clay's repair, and 0.75 x (23 + 8) / 23 = 101% with a full decode. The longest read took 6.2 s before the changes above, and 4.3, 5.1, 5.5 and 9.5 s after them.

Release 0.4.0 was compared with a model, which replays the same requests on ideal FIFO drives, with the placement from `dcfs locate` and no hedges.
The measured load counts the bytes that the servers sent. Every read was verified. The machine had 32 shared cores.

| | 75% load, six runs | 70% load, three runs |
| --- | --- | --- |
| The survivors' mean load, model | 89.1 to 91.3% | 83.2 to 83.8% |
| The same, measured | 89.6 to 91.8% | 83.6 to 84.4% |
| The busiest drive's load, model | 99 to 105% | 92 to 97% |
| Longest read, model | 1.2 to 1.8 s | 1.1 to 1.3 s |
| The same, measured | 2.3 to 3.3 s | 1.9 to 2.3 s |

At 75%, three of the six runs exceeded the test's bound, which is 2 s above the longest healthy read.

- Hedges and retries add under 1% to the bytes.
- The file's pieces and the reads are spread unevenly, so the busiest drive is saturated. A repair needs all nine other pieces, so it cannot omit that drive.
- The longest read takes 0.5 to 2.0 s more than in the model. That is not diagnosed. Suspects are reads of checksum blocks, which the sent bytes
  omit, and reroutes that move load to another drive near saturation.

## Open

- With two leaders' links at 256 KiB/s, six of 4,585 calls exceeded P3, at up to 9 s. Five ended in the first 11 s. Not diagnosed.
- A reader beside 128 writers had 2.3, 1.35 and 1.07 times the p99 of another mount (10 reserved cores). In the worst run, its eight slowest
  reads were in the writers' first second, while the mount filled its memory.
- `ls -l` of their files from another mount took 19 s or more, because each `stat` waits for a commit. Asking the writer for its size
  would avoid that, but would show a size that a crash can take back. Not built.
