# Requests whose call cannot be inspected

## Problem

A FUSE request shows neither `RWF_APPEND`, nor the end of its call, nor who asked for a truncation. The mount reads those from the caller. Where it could not, it guessed, and each guess had
a test that lost data: overwritten and interleaved appends, torn blocks, a dropped last block, and a truncated append. A mount without the right to trace started silently, and guessed for every call.

## Privileges

| Option | Verdict |
| --- | --- |
| Always require the capabilities | Nobody could try dcfs without root. |
| Refuse every PID namespace but the initial one | It would refuse a container that runs the mount and its jobs, and `scripts/run-on-shaped-links`. At the start it is unknown who will call. |
| **Check the capabilities and `/proc` at the start, and the thread id on each change; `-o unprivileged` skips both** | Chosen. io_uring needs the same fallbacks, so they must be safe in any case. |

`CallerInspector` is at the level of files and memory, so that tests with the fake cover the parsers too. There is one for the process, because inspections on worker threads outlive their requests.

## Writes that may append

A write at offset N and an append mean the same if the file has N bytes. So an uninspected write at a possible cached size leases the end of the file, and fails unless that is N.
The difficulty is to refuse few plain writes. The first three options were rejected by reasoning, and not built.

| Possible cached sizes | Plain writes that would fail |
| --- | --- |
| The existing interval, from the last local write to the latest size | Each one into a range that another client has appended, and after one failure each one in the file. |
| The exact set of sizes | A write at offset 0 after another client has set the size of a new file, however much later. |
| That set, with a timeout | Few, but an append that stalls in a page fault would overwrite. |
| **That set, pruned after a request under the inode's lock** | Only those that race with the other client's change. |

An append holds the inode's lock from its choice of the offset until it has queued its requests. `FUSE_NOTIFY_INVAL_ENTRY` no longer takes that lock on recent kernels, and `lseek` or `fsync` need an open file, which breaks
`F_SETLEASE`. `removexattr` of an unsupported name takes it through an `O_PATH` descriptor. It runs in the background, while a descriptor is open for writing.

The same call finds the boundary between two uninspected appends. That replaces a comparison with the kernel's size, which a concurrent `stat` could falsify, and a rule based on the lengths of the requests.

## Disjoint writes to a new file

"Only those that race" was a wrong estimate: when several mounts write interleaved ranges, each range starts where a neighbour's ends, so the race is the normal case. `fio` on two mounts
got `EIO` in 10 of 18 runs with libaio, and plain `pwrite` on mounts that may not trace in 20 of 20. With libaio, the other mount's extension raises the cached size, the write no longer extends
the file, and `fuse_direct_IO` lets `io_submit` return before the mount can read its control block.

| Option | Verdict |
| --- | --- |
| Treat a write whose submitter has returned as positional | Unsafe. `generic_write_checks_count` and `fuse_direct_IO` read the size separately, and a notification can raise it between them. |
| Raise the size only under the inode's lock | The lock's owner can wait for the client that waits for the notification. Not built. |
| Turn `FUSE_ASYNC_DIO` off, by removing it in `Channel::negotiate_features` | Built and measured below. Every queue depth becomes 1, and it helps neither untraced callers nor io_uring's workers. |
| Accept the write if the range reads as zeros | It would replace another client's append of zeros. |
| **Accept the write if the range has no extent** | Chosen. |

Both meanings of such a request give the same file. An extension returns only after this kernel has the new size, so an append that has read the old size began before that return. It can
be ordered first, and then lies at its offset. No other append has that offset, or the range would have an extent. Extents have byte granularity, so unaligned ranges work too.

That argument fails after a truncation, and after the session has expired, because extensions then stop waiting. A `SizeEpoch` names the period between such events. The call under the inode's lock that prunes
the sizes also tells that no write in progress is from an earlier epoch. The first version waited for that call, and still failed ranks that all open with `O_TRUNC` before a barrier,
because their first write takes the lock before it. Offsets from the first size of the new epoch upwards are therefore accepted at once.
A failover that leaves the session valid keeps the epoch, because the watches pass to the new leader.

Six untraced processes on three mounts need 5 to 28 s for 36 interleaved writes of 1,000 bytes. That looked like a deadlock in the new query of the extents, but 0.3.0 needs 10 to 20 s too. By reading, a thread that waits for the inode's lock
keeps the timed range lock of its previous write for 2 s. The search did find a possible deadlock: the query for the last block depends on the whole tail, so the tail's lease is now kept during it.

The argument had two gaps. A range that another client wrote and punched during the call counted as a hole, so a punch now raises the truncation count and ends the epoch.
And the reply to a write that another client has truncated gives the kernel a size from the earlier epoch. A fuzzer saw an append land there once in 4,000 rounds. The first fix
refused all holes until the next pruning. By reading, a pruning that already waits for that write's inode lock undid it, so `AppendOffsets` now marks the offset itself for as long as it is possible.

One weakness remains, only for an uninspected `RWF_APPEND`: a reader can see the new size and zeros while the append is in progress. The mount cannot avoid that. `fuse_write_flags`
gives the append and the positional write the same request, so both get the same answer: the end of the file corrupts the second, and an error fails the fio job above.
Delaying the extension until the write has ended is the deadlock of the table's second row.

Three alternating runs on a host with a load average of 56 to 67 on 32 cores, in operations a second. Only the first row's difference and the errors exceed the noise.

| Workload | 0.3.0 | Without `FUSE_ASYNC_DIO` | Chosen |
| --- | --- | --- | --- |
| libaio, random reads of 4 KiB, depth 32 | 6,402, 9,291, 12,153 | 2,007, 2,402, 2,337 | 9,120, 10,662, 10,554 |
| libaio, two mounts, interleaved writes of 1 MiB, depth 8 | `EIO` each time | 280, 152, 207 | 132, 774, 252 |
| Two mounts append 100 bytes with `O_APPEND` | 296, 337, 306 | 290, 435, 293 | 336, 297, 414 |

## `RWF_NOAPPEND`

The search of the submissions ignored this flag, and the sizes were pruned only for descriptors without `O_APPEND`. So an asynchronous write into any range that another client had appended since this
mount's last append was appended, however much later. Both are fixed. If its submission is gone and it arrives before the pruning, its request equals
one of an ordinary append, because `fuse_write_flags` sends only `f_flags` and the sync flags.

| Option for that request | Verdict |
| --- | --- |
| Append | The earlier design. A wrong answer for `RWF_NOAPPEND`. |
| Fail unless its offset is the end of the file | Every contended `write` through `O_APPEND` would fail on a mount that may not trace, and in 32-bit programs. |
| **The same, only if the kernel has the flag and the thread is traced and shows no matching call** | Chosen. The price is `EIO` for a contended io_uring append whose entry was reused. An untraced caller still appends, which `-o unprivileged` accepts explicitly. |

## Writes that are split inside a block

| Option | Verdict |
| --- | --- |
| Acknowledge the half block and keep it for the next request | The earlier design. It is lost or torn if that request never comes. |
| Always return a short count at the boundary | Safe, but the kernel turns it into `EIO` for each large unaligned asynchronous write. |
| Turn `FUSE_ASYNC_DIO` off | `io_submit` would become synchronous, for reads too. Not built. |
| **Complete the block before the reply, or else return the short count** | Chosen. The bytes come from the caller's memory, or from the next request. A timer decides only when to give up. |

The read of the caller's memory can fault on a file of this mount, so it runs on the notifier's threads. Its price is that a call which is aborted after that read has written up to 4,095 bytes of its own data beyond its count.

A request of over 256 vectors can be as short as 256 bytes. The same rule would fail or shorten almost every unaligned uninspected write, so those keep the timed range lock.

## Cost

Range of the median µs in nine alternating runs, on a host with a load average of about 80 on 32 cores.

| Call | 0.2.2 | This design |
| --- | --- | --- |
| Extending write of 4 KiB | 17 to 18 | 19 in five runs, 29 to 33 in four |
| The same while another mount has the file open for writing | 690 to 910 | 723 to 971 |
| Write of 4 MiB at offset 100 | 1,648 to 22,158, median 3,192 | 2,259 to 12,123, median 3,644 |

The slow runs of the first row were not explained. The last row has one more thread switch for each request.
