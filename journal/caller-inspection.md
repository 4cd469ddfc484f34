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
`F_SETLEASE`. `removexattr` of an unsupported name takes it through an `O_PATH` descriptor. It runs in the background, and only while a descriptor without `O_APPEND` is open for writing.

The same call finds the boundary between two uninspected appends. That replaces a comparison with the kernel's size, which a concurrent `stat` could falsify, and a rule based on the lengths of the requests.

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
