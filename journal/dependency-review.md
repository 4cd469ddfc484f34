# The code against its dependencies

A model that had written none of the code read it against the source or headers of what it relies on, and reread every caveat in
the documents. Sources: Debian's `linux-source-6.1` (6.1.197) and `linux-source-6.12` (6.12.124), the installed headers of
RocksDB 7.8.3, ISA-L 2.30 and CivetWeb 1.15, and the issue threads named below. Every experiment ran on Linux 7.3; statements
about 6.1 and 6.12 rest on their source alone. libfuse's and OpenSSL's sources were not read.

## Fixed

Each test failed without its fix.

| Mismatch | Effect | Test |
| --- | --- | --- |
| `fuse_direct_IO` truncates a file to its cached size after a failed asynchronous write | Another mount's 10,000 synced bytes were deleted | `test_a_failed_asynchronous_write_keeps_the_data_of_another_mount` |
| RocksDB accepts a truncated manifest, drops the last table and replays the later log | A store opened with a gap in its history | `TruncatedManifestLeavesAPrefixOrFailsTheStore` |
| `fuse_change_attributes` discards a reply if another was applied meanwhile | `lseek(SEEK_END)` returned an old size in 144 of 498 calls beside three `stat` loops; `copy_file_range` ended early | `test_seek_to_the_end_sees_each_append_...`, `test_copy_file_range_copies_each_append_...` |
| A lock's owner is a hash of the address of the open file, and RELEASE is a background request | Two mounts held one exclusive lock | `test_a_delayed_release_keeps_the_lock_of_a_later_open` |
| `CLOCK_MONOTONIC` stops while a machine is suspended | Leases would outlive a suspension. The test checks only the clock | `TimeIncludesSystemSuspension` |
| The kernel writes back whole pages of a shared mapping | Another mount's 100 synced bytes became zeros | 12 of the 16 cases of `test_mappings.py` |
| OpenSSL never updates a key (openssl/openssl issue 23566) | An encrypted connection passed AES-GCM's limit of 2^24.5 records | `TlsStreamsUpdateTheirKeysWhileBothSend` |

**The truncation.** Its SETATTR has the same fields as that of `ftruncate`. The options:

- Refusing it after a failed WRITE of the same thread misses `EFAULT`, where no WRITE is sent, and would refuse an application's
  own clean-up after `ENOSPC`.
- `/proc/TID/syscall` needs the right to trace, and cannot tell an io_uring write from an io_uring truncation.
- **Chosen:** `do_truncate` always reads `security.capability` first, unless `FUSE_HANDLE_KILLPRIV_V2` is negotiated, and
  `fuse_do_truncate` does not. A kernel that drops that read would make `ftruncate` fail with `EIO`, on `O_DIRECT` descriptors only.
  So the mount must keep receiving that request: no `KILLPRIV_V2`, and no `ENOSYS` for GETXATTR.

**The gap.** Raft notices a gap in its log, but not one that a later compaction of the log covers, nor one in the state alone.
`track_and_verify_wals_in_manifest` relies on the manifest, and raises false alarms with `SyncWAL` (facebook/rocksdb pull request
10892). A false alarm on all replicas after a power cut would be worse than the bug, which also ruled out a comparison of sequence
numbers. The marker relies only on batches being atomic. It adds two memtable entries to each batch; that cost was not measured.
The loss of every table since the first batch leaves one marker, and is caught by Raft's missing header records.

**The lock.** My first test waited 100 ms for the address to become free, and passed on the old code: the address is reused by the
very next `open`, or not by any of 900 later ones.

**The key update.** The first version deadlocked with an update before every record: while an update is unsent, `SSL_read` waits to
write it. The update now starts only on a writable socket.

**The mapping.** `MappedPages` keeps the base of each cached page of a file that is open with `O_RDWR`, and a write-back applies
only the bytes that differ from it. A READ into the page cache is the one without a lock owner. Each `open` drops the cached pages,
so no page predates the tracking. The options:

- One write for each run of changed bytes needs no read. But random data has a run every 256 bytes, and an array of numbers one
  for each element, each of them an extent. Not built.
- Invalidating a page when its copy is evicted needs no checksums and never fails, but limits the page cache of writable mappings
  to the size of the copies. Not built.
- **Chosen:** `FileSystem::update` reads, merges and writes under a write lease and a hold. The file itself supplies the base of a
  page that still matches its CRC-64, so a single client needs no copy. The exceptions are the pages that its own truncation or
  hole cuts, whose copies are restored first.

The first version lost an append in one case: Linux 7.3 zeroes the last page beyond its cached size when `fallocate` extends the
file, without a request, and those zeros looked like stores. The mount now tracks an upper bound of that size. A lower bound
would drop a single client's stores of zeros.

The copies and the read before each write-back slow large stores by about a third. These are ranges of six passes over 512 MiB, in
three alternating runs on a 32-core machine with a load average near 60:

| MB/s | Before | After |
| --- | --- | --- |
| Fill a sparse file and `msync` | 307 to 434 | 199 to 288 |
| Overwrite it and `msync` | 320 to 386 | 210 to 268 |
| Copy from a read-only mapping on another mount | 555 to 691 | 551 to 865 |

**Without a test.** `ensure_directory` now syncs the parent of each directory that it creates. Inspections of a calling thread now
occupy at most four of the eight workers: all eight could wait in `process_vm_readv` for an address space whose owner waits for a
reply from a worker. Both were found by reading, and neither was reproduced.

## Not fixed

| Finding | Why |
| --- | --- |
| A store that repeats the mapped value is not written, even if another client has changed that byte | The kernel reports dirty pages, not stores. |
| After a remote shrink and a remote append, this mount's extension of the file can turn the appended bytes of a mapped last page into zeros | The upper bound of the cached size does not fall with a remote shrink. Read only, not reproduced. |
| The checksums of mapped pages have no limit but the bytes mapped in, of which they take 0.2% | The kernel does not report evictions, and a dropped checksum would fail a single client's store. |
| `lseek(SEEK_END)` after a remote shrink, beside three `stat` loops: 30 of 300 calls wrong at once, 1 after 1 ms, 0 after 10 ms | No notification lowers the cached size, and the mount cannot see that the kernel has discarded a reply. |
| The file position after an append omits other clients' appends | `fuse_direct_write_iter` takes it from the cached size without a request, and the reply to WRITE has only a count. |
| An asynchronous `O_DIRECT` read beyond the cached size returns 0 | Confirmed in `fuse_direct_IO`. No request precedes it, so no error is possible either. |
| `syncfs` commits nothing | Only virtiofs sets `sync_fs`. |
| Linux 6.1 refuses every `MAP_SHARED` with `ENODEV` | `fuse_file_mmap` with `FOPEN_DIRECT_IO`. The error is loud, and without that flag reads are wrong ([fuse.md](fuse.md)). |
| A forked child of a libdcfs process keeps the parent's sockets open until it exits or calls `exec` | Leases do not depend on connections, and servers verify what still arrives. |

## Checked without a finding

| Subject | What was compared |
| --- | --- |
| FUSE | The size of the read buffer, errnos in replies, interrupted and killed requests, `max_pages`, the locks that `NOTIFY_STORE` and `INVAL_INODE` take, `fsync` through another descriptor (run), lookup counts of directory nodes |
| `/proc/TID/syscall` | It takes `exec_update_lock`; the callers that can be in `execve` are inspected from a worker |
| io_uring and drives | Short transfers resume at a block boundary, buffers outlive cancelled operations, data is synced before its journal record, and the first failed write or sync fails the drive for good |
| `sendfile`, `vmsplice` | Pages that change after the call cannot be accepted: clients verify each block that they read, and servers each piece before they store it |
| RocksDB | `FlushWAL(true)` with `manual_wal_flush`, ordered `DeleteRange` bounds, iterator status, directory syncs |
| ISA-L | Lengths are 4,096 bytes or checked against `INT_MAX`, and tables have 32 bytes per coefficient. The GFNI path loads unaligned |
| OpenSSL | The error queue is cleared before each call, a retried write has the same buffer, both sides verify, and nothing is read ahead before the switch to plain text. Such a connection is authenticated only at its start, as the trust model says |
| libdcfs | Its threads block all signals, and the loop and the transfer threads pause for `fork` |
| CivetWeb | `local_uri` may be null by its header; requests with `*` and absolute URIs did not crash the monitor |
| `--help`, README and the other pages | No other caveat excuses a wrong result or a loss within two faults |
