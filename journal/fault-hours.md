# An hour of faults on real processes

## Problem

No full hour of `dcfs bench faults` had passed, and its checks were weaker than the promises.

## Changes to the check

| Change | Effect |
| --- | --- |
| No exemption for half blocks or for sizes | Stricter ([split-calls.md](split-calls.md)) |
| The workload makes `O_DSYNC` writes and calls with up to 1,024 vectors | Stricter |
| The 2 s and 5 s limits apply once, not once per overlapping fault. A client fault adds 3 s to the latter. | Stricter |
| The last bytes of a read that a client fault cuts inside a 16-byte cell are not decoded | Removes a false alarm that the new vectors caused |

Someone other than their author reviewed these changes, and accepted each as equally strict or stricter.

The limits include 0.5 s for the healthy time. Calls on a mount that is itself paused or killed may fail, and the time during which
all servers are killed does not count, nor do the 5 s after either. The benchmark cuts no server off; `test_latency.py` and the simulation do.

## Trial runs

Each ran as root on a virtual machine of 8 cores, with three mounts and its drives in a tmpfs. Runs 1 and 2, and 2 and 3, overlapped
on one machine.

| | Code | Servers, drives | Seed | Minutes | Operations | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Just before `6360e3d` | 5, 2 of 512 MiB | 301 | 10 | 507,010 | **140 of P3**: `ENOSPC` and stalls |
| 2 | `6360e3d` | 5, 2 of 1.5 GiB | 302 | 15 | 770,181 | **47 of P3**: a stall of 8 s, and later `ENOSPC` with stalls of up to 29 s. One false alarm. |
| 3 | `ae95f5c` | 16 in 8 racks, 2 of 384 MiB | 303 | 15 | 838,469 | One false alarm |
| 4 | `ae95f5c` | 14, 2 of 512 MiB | 304 | 17 | 1,083,735 | None |
| 5 | `ae95f5c` | 12, 1 of 1.5 GiB | 305 | 17 | 1,096,553 | None |
| 6 | `6e3fd19` | As run 2 | 302 | 8 | 500,531 | None |

**Five servers ran out of room for writes.** In run 2, two servers were on probation, so each of the other three had to hold all
data. One of those filled up. It still counted among the servers that make probation affordable, so only two domains accepted
writes. Probation now lapses when the others are full (`LapsesWhileTheOtherServersAreTooFull`). That cause is inferred from the logs
and one status; run 6 was too short to reach the point where run 2 failed. I did not diagnose run 1, whose drives were too small for
three copies of the workload on three servers.

I first suspected that reconciliation copies garbage back and forth at 1+2. Sampling the usage in run 6 showed no such growth. But the
fault `truncate_drive` shrinks a drive for good: the server formats the file again at its new size, 1 MiB in one case, until a later fault
deletes it. A long run therefore loses capacity at random, which only five servers are too few to absorb.

## Four hours

Four runs of one hour on `6ba7a60`, one per machine, started once. **All passed, with no violation** and a clean `fsck`. For 20 minutes
a fuzzer at the lowest priority shared each machine. The five-server run had a third drive per server, because of the shrinking drives.
The last five columns are the longest calls, in seconds.

| Servers, drives | Seed | Operations | Faults | Read of a closed file | Other read | Write | `fsync` | Namespace |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 14, 2 of 512 MiB | 403 | 4,020,596 | 749 | 1.07 | 4.59 | 5.67 | 0.76 | 6.26 |
| 16 in 8 racks, 2 of 512 MiB | 401 | 3,628,198 | 638 | 3.15 | 4.41 | 4.43 | 2.92 | 6.41 |
| 12, 2 of 768 MiB | 404 | 3,291,511 | 710 | 1.66 | 5.86 | 5.89 | 2.88 | 5.88 |
| 5, 3 of 1.5 GiB | 402 | 3,935,362 | 568 | 0.83 | 4.88 | 6.12 | 4.51 | 8.44 |

Between 22,671 and 34,398 calls failed in each run, all on mounts that were killed or paused. The times above 2.5 s and 5.5 s passed, so
they overlapped a client fault or followed an outage within 5 s. Passing rounds keep no history, so I could not examine them singly.
The 8.44 s may have been close to its limit of 8.5 s. Reads of files that are being written are held to the longer limit.

## Five servers on 0.2.0

The run with two drives of 1.5 GiB and seed 302 was repeated on cf51f90, on a loaded machine. It had no violation for 40 minutes. Then the cluster was full, with
2.76 GiB of stripes and 8 MB of named files: each failover had restarted the wait for crashed clients, so deleted files were not purged. That wait is now stored.

With that fix (e10fdd7), the retained files were purged after 21 minutes, and then grew again, to 1.8 GiB at 39 minutes. The only violation until then was at 38 minutes:
eight writes waited for up to 9.9 s, beside one server's rollback. A wait for space credit would fit, but I did not examine it.

On the full cluster of the first run, the checker also reported a torn block and a corrupt cell. Both fit short counts of vectored writes, which the recorder logs as `EIO` and
the checker does not model. `test_a_vectored_write_that_fills_the_cluster_stores_exactly_its_short_count` finds exactly the returned bytes.

## Five servers on 0.2.2

The same run on e7523d8, on a loaded machine, lasted the hour with 634 faults. Its only violations were eight of P3 at 48 minutes, with calls of up to 17 s.
Server 4 was flapping and had one unusable drive, and server 2 had lost a drive. The shard logged that too few failure domains accept writes. I did not diagnose it.

Two repetitions, on 0.2.2 with dense inode numbers and a log of the writable domains, had no violation. The machine's load average was 50 to 110 on 32 cores.

| Drives | Minutes | Faults | Longest write | Longest call |
| --- | --- | --- | --- | --- |
| 2 of 1.5 GiB | 60 | 562 | 4.17 s | 4.68 s |
| 2 of 1 GiB | 17 | 175 | 4.01 s | 4.01 s |

Five times in the first run, only two of four running domains accepted writes. Each time three servers were down to one drive, which halves the budget, and the two
running ones among them counted as full. Their next heartbeat ended that within 0.5 s. This explains the shard's message, but not 17 s. The stored data reached 88% of the
halved budget, so I guessed at a wait for space. The smaller drives were meant to provoke that, and did not. The cause remains unknown.

## Five servers on 0.4.0

The same run (two drives of 1.5 GiB in a tmpfs, seed 302) was started once on 0af063c, at `nice -n -10`. The load average was 30 on 32 cores, and at most 62.
It **failed**, with one violation in 3,589,237 calls and 655 faults: a read of a closed file took 2.66 s, against a limit of 2.5 s.
No answer was wrong, and the last `fsck` was clean. The longest write took 4.85 s, so the stall of 17 s did not recur.

| Seconds from the start of the read | Event |
| --- | --- |
| -10.1 | Server 0 leads the shard, after a restart of all servers |
| -3.8 | Server 4 restarts, with a corrupt store of the manager's group |
| About 0 to 0.9 | Server 0 is stopped for the truncation of a drive, and restarts |
| 2.5 | Server 4 leads the next term |

So the read waited for the election. The term rose by only one, which excludes a split vote. Why it took so long is unknown.

The logs show two more things, which were not examined:

- Each server warned 938 to 1,364 times that it `erases an extent of stripe N, which was already released`. By the code's comment, only a damaged file or a failed store causes that.
  The seven warnings that I read followed a restart after `corrupt_raft_files`.
- A drive was refused as holding foreign data, and not formatted again, after `corrupt_drive` and then `truncate_drive` on its server.

## Five servers on 0.5.1 and 0.5.2

The same run, at `nice -n -10`, with a load average of 30 to 180. The second form adds `--restart-mounts --set metadata.relay_threshold=0`.

| Code | Form | Result | Calls | Faults | Longest read of a closed file | Longest call |
| --- | --- | --- | --- | --- | --- | --- |
| df71e0cb (0.5.1) | Default | Passed | 3,074,126 | 636 | 0.99 s | 4.64 s |
| df71e0cb | Restarts and relays | **Failed** after 261 s, by [a defect of the benchmark](bugs/fault-benchmark-takes-killed-mount-for-paused.md) | | | | |
| e1e830db | Restarts and relays | **Failed** after 803 s: the benchmark prolonged an outage, and a mount ended (U16) | | | | |
| cffef051, with 49765cdc | Restarts and relays | Passed | 3,048,345 | 665 | 0.90 s | 4.21 s |

One more start of the last run was stopped within a minute, because it had the wrong program. The later commits of 0.5.2 have not had such an hour.

## Latency with two failed leaders

`test_latency.py`, one run each on a heavily loaded host. Seconds beyond the healthy median:

| Longest | Killed | Paused | Cut off |
| --- | --- | --- | --- |
| Read | 0.36 | 0.15 | 0.16 |
| Write or `fsync` | 0.52 | 0.14 | 0.67 |
| Namespace operation | 0.53 | 0.57 | 1.03 |

## Fuzzers

Each ran for 17 minutes on one core, under ASan and UBSan, on the code of `6360e3d`.

| Fuzzer | Inputs | Findings |
| --- | --- | --- |
| `frame` | 2,610,553 | None |
| `drive` | 214,640 | After 16.8 minutes, a journal tail of 2^64-1 under a valid checksum lost a later write. Such a superblock is now corrupt. |
| `raft_store` | 979,768 | None |
| `rpc` | 659 | None. Each input starts a cluster, so this is shallow. |

A second run of 20 minutes each on `e3148bc` found nothing: 2,928,355, 265,551, 1,605,620 and 922 inputs, in the same order.

## A mount that ended by itself

`test_a_silent_client_loses_only_its_unsynced_writes[paused]` failed once in a run of all cluster tests, on the code of 5a5c26d: after the
pause, the paused mount answered `open` with `ENOTCONN`. That run did not print the logs. They had no `invariant violated`, and the kernel
logged no segmentation fault or out-of-memory kill. That leaves an abort (an exception from `at()`, or the value of a failed `Result`),
or a signal from outside. It did not recur in 888 repetitions of the test, up to 56 at a time, or in 1,255 repetitions of its steps on
long-lived mounts. It is not fixed.

On `0eee89d` the test passed 1,581 of 1,581 further repetitions, three at a time, at the lowest priority on a loaded machine. The cause remains unknown.
