# Independent audit

The author of this audit wrote none of the system before it. The question was whether real processes and real mounts keep the
promises under faults and load. `docs/guarantees.md` lists the tests of each.

| Promise | What the audit looks for |
| --- | --- |
| P1 | A synced write that is missing later, or bytes that no write produced |
| P2 | A stale read, a torn block, a wrong size, overlapping appends, namespace results that no order explains |
| P3 | A failure on an unimpaired client; a delay over 2 s (reads of closed files) or 5 s per fault, plus 0.5 s; `EIO` on the wrong files |
| P4 | No return to `healthy` within 3 minutes, a finding of `fsck` that stays, a process that ends by itself |
| P5 | Nothing: `dcfs bench ride-through` measures it |
| P6 | Any of the above after a pause or a rollback; bytes rebuilt after a pause or after flapping |

## Method

`dcfs bench faults` shares the simulator's history checker. Three things were needed to use it on system calls.

- **Bounded memory.** The workload changes directory every 10 s, and each round is checked alone. Its files are read back 30 s
  later. Only the dataset lives for the whole run.
- **A private descriptor table.** A child process closes the descriptors that it inherits, and on FUSE that syncs them. Restarting
  a server would wait for the mounts, which wait for the server.
- **Appends.** `write` does not return the offset, so it is taken from the reads.

The recorded namespace operations cross shards, but move only empty directories. Cycles are tested in the simulator alone.

## Defects found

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

## Changes to the checker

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
the documented limit, not P2 as stated, so that gap stayed open until [the mount learnt the length of a call](cut-calls.md).

## Runs on one machine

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

## Runs on separate machines

Sixteen server machines and four client machines. One client machine ran three mounts, so that its history has one clock. The other
three shared a second directory. Each run ended with a clean `fsck`.

| Run | Faults | Operations | Result |
| --- | --- | --- | --- |
| 5 min | Two-way and one-way partitions, pauses, clock steps of hours, power loss of one, two and all servers, a client cut off, a lossy link, a slow disk | 285,000 | No violation |
| 8 min | Also leaders targeted, two power losses 6 s apart, one with two servers wiped, clock steps of years, an 8/8 split, two machines destroyed | 450,000 | No violation; operations failed only during the split and on the client that was cut off |
| 5.5 min | Leaders with slow disks and with lossy links, then partitions, pauses and power loss | 312,000 | No failure and no wrong answer, but **46 latency violations** |

The last run first showed 15 violations of P2 between the three machines, with an assumed clock error of 50 ms. Their clocks had
drifted 68 ms apart, and with 75 ms there are none. From 100 ms the namespace search exceeds its limit.

## Open

- **A slow leader is not replaced.** With 300 ms of delay and 10% loss on two leaders, operations took up to 20 s, and one read
  of a closed file 6.2 s. With their disks at 20 operations per second, `fsync` took 6.1 s. Outside those two faults and the power
  loss, nothing in that run took over 2.7 s. A leader could resign once all its followers answer slowly, but that must not cause
  endless elections where every link is slow.
- The session of a dead client stays for 5 minutes, and each failover restarts that time. Until then, every failover delays mutations
  by 3 s.
