# Independent audit

Four audits, each by an author who had written none of the system. The question was whether real processes and real mounts keep the
promises under faults and load. `docs/user/guarantees.md` lists the tests of each.

## Fourth audit

Of commits `994a761`, `1060d8d` and `453b37c`. The promises are P1 to P6 of `docs/user/guarantees.md`. The stress scenarios
now give each server three drives and three data threads. Their workload adds `copy_file_range` between files with unsynced
writes of another mount. `checker_test` shows that all ten checks can fail.

**One answer was wrong, which violates P2.** No synced write was lost.

### On separate machines

14 server machines of 3 cores, with three data threads each, and 5 client machines of 4 cores. Three of those ran `workload.py` on the same
files, each with a mount and libdcfs. On the one that was later cut off, calls were not timed and only synced writes counted. Two ran
`cache_workload.py`, each in its own directory, and one `dcfs bench record`. No check compares the clocks of two machines.

| Commit | Faults | Calls | Result |
| --- | --- | --- | --- |
| `994a761`, 215 s | Two servers at a time: disks at 20 operations and 2 MiB per second; cut off, also one way or only from the clients; links of 5 Mbit/s, and with 300 ms and 10% loss; power loss, with one wiped; full disks. A client cut off from half of the servers. | 536,912 | None wrong or failed, and healthy again by itself. **One `copy_file_range` took 9.9 s.** Otherwise at most 1.5 s for a closed file, and 3.6 s. |
| `453b37c`, 130 s, on the same drives after `SIGKILL` | Everything paused for 2 s, and all servers for 6 s. All servers' links at 60 Mbit/s, with 120 more writers of 16 MiB. Two power losses of all servers, the second with two servers wiped. | 238,521 | None wrong or failed; clean `fsck`. P3 does not cover these faults: 187 calls exceeded its limits, and one `write` in the overload took 27.8 s. |

### On one machine

On 12 shared cores, with drives in memory.

| Scenario | Earlier commit | `453b37c` |
| --- | --- | --- |
| `stalls --seed 41` | `994a761`: 128,789 calls; kept | |
| `stalls --seed 42 --servers 7`, links of 40 MiB/s | `1060d8d`, 200 s: 146,456 calls; **one wrong** | 90 s: 89,596 calls; kept |
| `stalled_cuts`, four runs | | 53,929 calls; kept |
| `random_faults --seed 43`, with one data thread | | 244,478 calls; kept. At most 1.04 s for a closed file, and 3.05 s |
| `hung_drives` | `994a761`: kept; at most 4.3 s. Only the hung drives were marked out. | Kept; 3.3 s |
| `slow_drives` | `994a761`: kept; 18.5 s in the overload, against 116 s in the third audit | Kept; 16.0 s |
| `full_directory` | | Kept; 1.5 s |
| `three_losses` | `1060d8d`: kept; `EIO` within 22.7 s | |
| Single probes of mappings, cached sizes, appends and io_uring; `SIGHUP` to a mount and all servers | `1060d8d`: kept | Kept |
| Two truncations of a file of 1,048,576 extents | `994a761`: 0.2 s | |

### Findings

| Symptom | What is known | Outcome |
| --- | --- | --- |
| 0.7 s after everything had been stopped for 2 s, an unaligned read of 8 MiB returned a block that matched no version. Later reads were right. | The kernel's sixth cut of a call with one buffer is inside that block, so it was probably torn. The type of call was not recorded; now it is. An io_uring read depends on a hold, which an expired lease or `CallEndDetector` can end early. Neither `stalled_cuts` nor about 1,600 `pread`, `preadv` and io_uring calls during stalls of 0.25 to 3 s reproduced it. The machine was much busier in the failing run. | The cause is unconfirmed. `29efd39` removes one possible cause; the other is the documented loss of a lease between two parts. The runs above precede it. |
| A `copy_file_range` of at most 10 MiB took 9.9 s | It started 11 s after two servers returned, one of them wiped | Open |
| The status called two servers slow, 2 and 3 minutes after their faults had ended | The machines differ in speed, so it may have been right | Not confirmed |
| With a hard limit of 36 descriptors, a libdcfs read fails with "the read timed out" | Only the log names the limit. A write's error names it, but with 16 descriptors the process took 76 s to end. A soft limit is raised. | Open |
| In the first two runs of `stalled_cuts`, workers ended by `SIGHUP`, calls waited up to 42 s until the stalls ended, and one read missed a write of the libdcfs client | The shell that had started both exited during a stall, which orphans a process group. That client reported nothing afterwards, so it was probably killed, and P2 allows the loss. I cannot explain why other workers survived. | Not confirmed. It did not recur under `setsid`. |

Not checked: the speed and balance of P4, P5, the flapping rule of P6, address changes, `io_submit`, and mappings or byte-range locks of one
file from several machines.

## Third audit

On one machine of 32 cores, at a load average of 45 to 140, with drives in memory. Build A is from just before `1dc5071`, and build B has the
product code of `76b7f1a`.

`tests/audit/stress_scenarios.py` takes the options of `scenarios.py`. Its workload adds concurrent stores to mapped pages on three mounts,
io_uring, counters under `fcntl` locks, and 32 threads that create files in one directory. One file is truncated, written, appended to
and stored to by all clients in turn; reads, loads and `sendfile` must equal a model of it. `checker_test` damages the files, and all nine checks report that.

| Scenario | Build A | Build B |
| --- | --- | --- |
| `random_faults --duration 240 --seed 31` | 177,637 calls, none wrong or failed. **18 took up to 10.3 s**, and `status` 6.8 s | 301,358 calls; kept. Longest 1.95 s for a closed file, otherwise 3.02 s |
| `random_faults` on 5 servers | 213,883 calls; kept | |
| `stalls`: all servers, and everything, for 2, 4 and 8 s, then random faults; 14 servers, and 7 with links of 40 MiB/s | 217,104 calls; none failed | |
| `stalls --duration 160 --seed 3 --servers 16 --racks 8` | **A mount hung and lost unsynced writes** | 206,519 calls; kept |
| `slow_drives`: two servers at 128 KiB/s, then all at 2 MiB/s with 24 large writers | Nothing wrong, failed or rebuilt. No overrun with two slow servers. **Calls of up to 116 s in the overload** | |
| `full_directory` on two leaders | Kept; longest call 0.84 s | Kept |
| `three_losses` | The right files failed, but **one after 30.6 s** | Kept |
| `many_writers`, `long_outage`, `full_cluster`, `losses_while_filling`, `operations`, `metadata_recovery` | Kept | |

| Symptom | Cause | Outcome |
| --- | --- | --- |
| After a failover, a healthy mount hung for 25 s and was fenced. After the next outage it never resumed. | A deadline of `TimePoint::min()` plus 2 ms overflowed in the event loop, which then armed no timer again. I first suspected the leader search, and then a data race. | Fixed in `10431a8` |
| `EIO` after 30.6 s | From the log and the code: once the lost slots are replaced, each of two consecutive reads waits 10 s for the missing stripe | Fixed after build B, in `3fc3cd2`; its author saw 23.5 s |
| In the overload, `write` took up to 116 s, `close` 56 s and `open` 43 s. The large files took 213 s, and 45 s without the other workload. `status` called half of the identical drives slow, and six pieces were logged as missing or corrupt without any damage. | Unknown | Open |
| A crash of all servers for 5 s fenced a healthy mount, which reported its lost writes with `EIO` | Unknown; it was in the run with the hung mount | P2 allows it |
| All calls stalled once for 10 s | Probably the machine: a second cluster lost all its leaders in the same seconds | Not confirmed |

Not checked: separate machines, real disks, partly cut-off clients, address changes, `io_submit`, more than one io_uring request
in flight per process, and mappings or locks on a mount that alone is paused or killed. Garbage collection was checked only by `full_cluster` and the read-backs.

## Second audit

### Method

`dcfs bench faults` shares its checker with the simulator, so one mistake there would blind both. `tests/audit` has a second one,
which uses only system calls, the Python package and the command line:

```sh
python3 tests/audit/scenarios.py random_faults --servers 14 --duration 420 --seed 11 --cluster-directory /dev/shm/audit --output-directory out
```

Three mounts and one libdcfs client overwrite neighbouring unaligned records of one file, publish checkpoints by rename, keep an
archive, append to one log, increment a counter under `flock` and move directories between shards. Each writer publishes its
started and acknowledged versions outside the file system, so a read is judged without a clock, also across machines. One mount is
paused and killed, and only its synced writes count. At the end two more failure domains are destroyed, and a new mount reads everything.
When I put an old copy of the shared file back during a run, the checker reported 105 wrong answers; without that, none.

It does not see a read that goes back in time between two versions that are both in flight, nor truncations. `dcfs bench faults` does.
Calls that end within 5.5 s plus their limit after a crash of all servers are not timed.

### Promises and results

All on commit `43c03ba`, the frozen code. Names are scenarios of `tests/audit/scenarios.py`. The machine had 32 cores at a load average of about 15 to 80.

| Promise | How checked | Result |
| --- | --- | --- |
| P1: synced data and metadata survive two losses, uncorrupted | `random_faults` on 14 servers, 5 servers, and 16 in 8 racks: two domains at a time killed, paused, wiped, rolled back (all, the replicas only, or a drive under a running server), corrupted or truncated, sometimes with a crash of all servers | 1,558,860 calls in 17 min; no wrong answer, error or overrun |
| P1 to P3 by the product's checker | `dcfs bench faults --duration 10m --seed 901` | 605,929 operations, 131 faults, no violation |
| P1: writes during an outage get full parity | The final read-back of every run with the workload; `losses_while_filling` | Kept |
| P2: reads see acknowledged writes; blocks, names, sizes, appends and locks are coherent, also with libdcfs | The workload | Kept, within the kernel's limits that `docs/user/guarantees.md` lists |
| Writes of different mounts to one block all survive | `many_writers`: 64 writers on 5 mounts, records of 1 byte to 1 MiB, two domains failing | Kept in 8 rounds |
| P2: a client that loses writes is told | A paused mount with plain, duplicated, appending, mapped and truncated descriptors | Every `fsync`, `msync` and `close` failed |
| Outages longer than the client's timeouts lose nothing synced | `long_outage`: all servers away for 28, 28 and 70 s | Kept |
| P3: 2 s for reads of closed files, 5 s otherwise, plus 0.5 s | Every call of `random_faults` | Longest 2.41 s and 3.10 s, with crashes of all servers and of a mount included |
| P3: after three losses only the affected files fail, with `EIO` within 30 s; `fsck` names them; they return with one server | `three_losses`: paused, killed and wiped, 120 concurrent readers | Kept; 22.4 to 23.3 s |
| P3: never wrong data or `ENOENT` beyond two faults | `outdated_majority`: three of five servers rolled back or wiped, with 0 to 2 others away | `EIO` for every file; on an earlier commit some reads returned the right data |
| P4: redundancy returns by itself | Every fault above; `successive_losses`, from 13 servers to 5 under load | Kept |
| P4, P5: rebuild is gentle and balanced | One `dcfs bench ride-through --drive-bandwidth 25MiB --bytes-per-server 384MiB --mount-count 4` | Limit ratio 0.73; reader p99 1.18 times the healthy one; busiest survivor 1.05 times the mean |
| P6: a pause of 40 s rebuilds nothing | `flapping` | 0 bytes |
| P6: twenty flaps move the data at most once | `flapping`, `idle_flapping` | 0.64 and 1.00 times. **Missed on slow drives**, see below |
| A full cluster gives `ENOSPC` from `write` only, still rebuilds and deletes; half of the raw space is usable | `full_cluster`, `losses_while_filling`, 12 servers | Kept; 0.596 usable; 0 bytes left after deletion |
| Adding, restarting in turn, draining during a loss, and a change to 8+3 fail no call; 8+3 then survives three losses | `operations` | Kept |
| `recover-quorum` and `restore` under load keep what a surviving leader had | `metadata_recovery` | Kept |
| `status` answers within 5 s, and is not `healthy` while a server with pieces is down | Every poll of every scenario; two leaders paused | Kept; 2.6 s |
| `O_EXCL`, exchange of directory trees, mappings after `open`, a Python client across `fork` and `exit` | Single probes | Kept |

Not checked: block devices, the package, credentials and encryption, monitoring, fsspec and PyTorch, a restore from a backup alone,
the 4/3 bound of compaction, the scrub without `fsck`, and how rebuild time falls with the number of servers. They have only their authors' tests.

### On separate machines

Commit `43c03ba` on 16 server machines and 4 client machines of 2 cores each. Three client machines ran `tests/audit/workload.py`, each
with a mount and libdcfs, on the same files. The fourth ran `dcfs bench record` on three mounts. A power loss dropped unsynced
writes, but not those made with `O_DIRECT`. Each run lasted 335 s, and ended with a read-back by a new client and a clean `fsck`.

| Run | Faults | Calls | Result |
| --- | --- | --- | --- |
| 1 | Two servers at a time: cut off, cut off one way in each direction, cut off from the clients or from half of the servers, paused as leaders, without power, rolled back and wiped. Clock steps of hours. A client machine cut off and paused. | 544,731 | No violation. The longest read of a closed file took 0.95 s, and the longest other call 2.87 s. |
| 2 | Two leaders with 300 ms of delay and 10% loss; two with disks at 20 operations per second. Four power losses of all servers: two 6 s apart with one server wiped and one rolled back between them, and one together with a client. An 8/8 split. All servers paused. Two machines destroyed, and two more without power for the read-back. | 388,175 | No wrong answer and no synced write lost. **10 latency violations** and **4 failed calls**, below. |

- **Slow disks exceed P3.** With two servers' disks at 20 operations per second, nine calls took 6.3 to 9.1 s, and one
  `close` 16.4 s. Both leaders had handed over within 2.4 s, so the cause is elsewhere; I did not find it. The workload of
  `dcfs bench record` stayed within the limits. The slow links, which cost up to 20 s in the first audit, caused no overrun.
- **A pause of all servers fences healthy clients.** After 8 s, three clients lost unsynced writes, and four calls reported that with
  `EIO`. Presumably the leaders resumed, still leading, and found every session expired. P2 allows that, and P3 does not cover it. No power loss did this.
- During the power losses, the split and that pause, 41 calls exceeded the limits, by at most the length of the outage and a few seconds. The longest took 12.4 s.

### Failed runs and defects

These are from earlier commits of the same day, from `1c95e47` on.

| Symptom | Cause | Outcome |
| --- | --- | --- |
| With three servers paused, reading a 9 MiB file gave `EIO` after **55 s** | It waited 18 s each for its read-ahead, for its own read, and for the read after the kernel's short count. The existing tests read small files, or happened to fail at the first request. | Fixed in `caf8b9c`: a stripe that has just failed gets 2 s |
| `stat` below a directory that another mount had moved gave **`ESTALE`**, once in 342,527 calls | Another thread's rename made the mount forget that the kernel was in its only repetition of the lookup | Fixed in `bf091cb`; its test failed within 3 s before |
| After a read that stopped with `EFAULT` at a cut, the thread's next read returned **stale bytes** | The mount expected the call to continue, and kept the rest of the block | Fixed in `000ff5d` |
| An `O_DIRECT` write that `RLIMIT_FSIZE` shortened lost its last block, and `close` failed | The same | Fixed in `000ff5d` |
| Twenty flaps made the survivors write **1.06, 1.10 and 1.12 times** the data, on drives of 10, 4 and 4 MiB/s with a 2 s grace period. `bytes_rebuilt` was 0.88 to 0.95 times. | Probably the tasks that a return cancels are done again; I did not confirm that | Open, documented |
| A mount that opened a file and was then paused for 8 s got `ESTALE`, after another mount had unlinked it | A session reports its open files with its renewals, and an expired one does not delay the purge | Open, documented |
| `sendfile` and `copy_file_range` on a descriptor opened before another mount's write returned old bytes | Linux 7.3 serves them from the page cache | Open, documented |
| The position after an `O_APPEND` write omitted another mount's appends; `syncfs` committed nothing | The kernel does not ask the mount | Open, documented |
| 38 calls of the first `random_faults` run took up to 10.7 s | All were during its four crashes of all servers, which P3 does not cover, at a load average of 200 | The checker now excludes those periods |

Two runs of `three_losses` chose servers that shared no stripe in their later rounds, and so proved nothing there. It now takes them from a stripe.
In all, 1.9 million further calls under faults on those commits, on 7 to 16 servers, also with Reed-Solomon and throttles, had no wrong answer.

## First audit

| Promise | What the audit looks for |
| --- | --- |
| P1 | A synced write that is missing later, or bytes that no write produced |
| P2 | A stale read, a torn block, a wrong size, overlapping appends, namespace results that no order explains |
| P3 | A failure on an unimpaired client; a delay over 2 s (reads of closed files) or 5 s per fault, plus 0.5 s; `EIO` on the wrong files |
| P4 | No return to `healthy` within 3 minutes, a finding of `fsck` that stays, a process that ends by itself |
| P5 | Nothing: `dcfs bench ride-through` measures it |
| P6 | Any of the above after a pause or a rollback; bytes rebuilt after a pause or after flapping |

### Method

`dcfs bench faults` shares the simulator's history checker. Three things were needed to use it on system calls.

- **Bounded memory.** The workload changes directory every 10 s, and each round is checked alone. Its files are read back 30 s
  later. Only the dataset lives for the whole run.
- **A private descriptor table.** A child process closes the descriptors that it inherits, and on FUSE that syncs them. Restarting
  a server would wait for the mounts, which wait for the server.
- **Appends.** `write` does not return the offset, so it is taken from the reads.

The recorded namespace operations cross shards, but move only empty directories. Cycles are tested in the simulator alone.

### Defects found

| Symptom | Cause | Fix |
| --- | --- | --- |
| `O_DIRECT` reads ended early on a growing file, about once a minute | Without `direct_io` the kernel stops at its cached size, and it discards a size refresh that overlaps a local write | `direct_io` on every descriptor |
| An `O_DIRECT` read tore the last block | The kernel completed a short direct read through the page cache | The same |
| `open` returned `ESTALE` for a name that always existed | Two renames overtook the lookup and the kernel's one retry | An inode that was looked up since the last renewal opens although it is unlinked |
| Reads of an unchanged file took 3.0 and 3.6 s after a failover | The new term voided the read lease in flight, so an unaligned read took a write lease, which waits for dead clients' sessions | Ask for the extents again |
| Stalls of 5.3 s, also between faults | A truncation between two lease grants left a held read waiting for a claim that waited for its hold | Extend the lease until it covers the current size |
| A server with a damaged Raft table aborted at start-up | The manager built its state from a scan that had ended at the damaged block | Verify all tables when a store is opened, which reads them once |
| `healthy` just after two replicas were wiped, so that two more losses cost a shard its quorum | Replicas counted as redundant in the absence of news | Fixed independently; it did not recur in 80 repetitions |

The 5.3 s stalls were within the limit, and showed only in the longest latencies. It pays to read those in a run that passes.
Holds now also outlast a pause of the daemon. That race came from reading the code: three runs of its test passed without the change.

`direct_io` serializes the parts of a large read, so the client now prefetches the rest of a call. Median latency in ms on twelve
drives of 50 MiB/s, in three alternating runs:

| Call | Parallel parts from the kernel | `direct_io` with prefetching |
| --- | --- | --- |
| 1 MiB | 4.6, 6.0, 4.3 | 5.3, 4.2, 5.0 |
| 4 MiB | 14.4, 15.7, 12.5 | 14.4, 12.4, 12.8 |
| 16 MiB | 46.1, 47.1, 44.3 | 46.4, 44.2, 44.8 |

It has a cost. With `direct_io`, the kernel does not refresh the size before an asynchronous read. Descriptors without `O_DIRECT`
already had that limit, and now all do.

### Changes to the checker

- **`fstat` during the same mount's extending `ftruncate` is not checked**, about 20 of 2 million operations per hour. The report
  counts them. Linux 7.3 returned its cached size, 0x111, although `strace` showed 0x4444 in the daemon's reply. It does not do so
  during a shrinking truncation, a write or a `chmod`. Raising the cached size with an empty `FUSE_NOTIFY_STORE` had no effect.
  Delaying the reply would only narrow the race. This weakens the check, and the limit is documented.
- A short read on a mount that is being killed is no longer taken for the end of the file.

Reviewed independently of their author. The second is as strict: a killed mount's calls may fail in any way under P2. The
first is weaker, and hides a real wrong answer that the kernel gives; it was later fixed in the mount and the
exemption removed (`fuse.md`).

`test_vectored_writes_of_tiny_segments_tear_no_block_unless_descheduled` was reviewed likewise. It is weaker than the test
that it replaced, because it accepts a tear after a measured delay of the hold's timeout. That matches the mechanism and
the documented limit, not P2 as stated, so that gap stayed open until [the mount learnt the length of a call](split-calls.md).

### Runs on one machine

Three mounts, on 32 cores that other work kept at a load average of 50 to 240, with all drives on one disk.

| Shape | Duration | Operations | Violations |
| --- | --- | --- | --- |
| 14 servers, before the fix for failovers | 22 min | 634,000 | The two slow reads above |
| 16 servers in 8 racks | 10 min | 282,000 | None |
| 14 servers, before the fix for truncations | 60 min | 1.7 million | Only one event, a stall of 8 s: the 5 s stall above, and then a failover |
| 14 servers, with that fix | 54 min | 1.6 million | None |
| 6 servers, throttled drives, twice | 10 min each | 279,000 and 255,000 | None |

One later run had a read of 3.4 s that is **not explained**. Two servers were impaired, no leader changed, and commits of all three
Raft groups were slow for the same 3 s. That fits a third server stalled by the host, but other clusters on the host were not
slow then. A probe that was started afterwards saw `fdatasync` take up to 1.0 s.

With only the two leaders killed or paused, seven times each under the same workload:

| Longest, s | Killed | Paused |
| --- | --- | --- |
| Read of a closed file | 0.51 | 0.48 |
| Read of a file that is being written | 0.72 | 0.99 |
| Write; `fsync` | 0.72; 0.58 | 0.98; 0.58 |
| Namespace operation | 0.76 | 0.99 |
| New mount | 0.63 | 0.70 |
| `dcfs status` | 2.7 | 2.7 |

With three servers killed or paused, an affected file returned `EIO` after 18.0 s.

### Runs on separate machines

Sixteen server machines and four client machines. One client machine ran three mounts, so that its history has one clock. The other
three shared a second directory. Each run ended with a clean `fsck`.

| Run | Faults | Operations | Result |
| --- | --- | --- | --- |
| 5 min | Two-way and one-way partitions, pauses, clock steps of hours, power loss of one, two and all servers, a client cut off, a lossy link, a slow disk | 285,000 | No violation |
| 8 min | Also leaders targeted, two power losses 6 s apart, one with two servers wiped, clock steps of years, an 8/8 split, two machines destroyed | 450,000 | No violation; operations failed only during the split and on the client that was cut off |
| 5.5 min | Leaders with slow disks and with lossy links, then partitions, pauses and power loss | 312,000 | No failure and no wrong answer, but **46 latency violations** |

The last run first showed 15 violations of P2 between the three machines, with an assumed clock error of 50 ms. Their clocks had
drifted 68 ms apart, and with 75 ms there are none. From 100 ms the namespace search exceeds its limit.

### Open at that time

- **A slow leader is not replaced.** With 300 ms of delay and 10% loss on two leaders, operations took up to 20 s, and one read
  of a closed file 6.2 s. With their disks at 20 operations per second, `fsync` took 6.1 s. Outside those two faults and the power
  loss, nothing in that run took over 2.7 s. A leader could resign once all its followers answer slowly, but that must not cause
  endless elections where every link is slow.
- The session of a dead client stays for 5 minutes, and each failover restarts that time. Until then, every failover delays mutations
  by 3 s.

Slow leaders now hand over, and an expired session no longer delays later failovers.
