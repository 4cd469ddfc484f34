# The speed of a mount

Figures are from 12 servers with memory drives on **10 reserved cores of a shared machine**. Its memory and its host were busy, so
they rank variants that ran alternately, and are no results.

## Problem

Streams, small files and shared files were slower than in release 0.1.0, and a warm `import torch` had not been timed since the
kernel began to keep pages. The kernel's `fuse:*` tracepoints divide each request into three times:

| Median, µs | Until the mount has read it | Until the reply | Until the caller's next request |
| --- | --- | --- | --- |
| `LOOKUP` or `GETATTR` from the client's cache | 4 | 6 | 21 |
| `READ` of 1020 KiB in a stream | 56 | 270 | 144 |
| `WRITE` of 1020 KiB in a stream | 433 | 83 | 162 |

The two large times contain the kernel's copy. So one stream is a serial chain of a copy, two wake-ups and the caller's own work,
and a path walk is mostly the waking of the caller's idle core. In the profile of eight reading mounts, the copy from the socket took
18%, the copy to the caller with its page pinning about 26%, and checksums 8%. No other function of dcfs reached 1%.

## What each change gains

| Change | Workload | Without | With |
| --- | --- | --- | --- |
| Poll after a reply, not after a request (`c70b8b8`) | `stat` of three components, µs | 305, 249, 272 | 269, 235, 240 |
| | One read stream, GB/s | 1.25, 1.58, 1.24 | 1.11, 1.51, 1.47 |
| Announce a size once for each call (`7438def`) | One writer of 16 MiB calls, open on 7 other mounts, GB/s | 0.21 to 0.33 | 0.59 to 0.74 |
| | 8 mounts extend one file by 8 MiB calls, first file, GB/s | 1.12, 0.75, 0.90 | 1.31, 1.94, 1.73 |
| | The same, second file | 1.87, 1.44, 1.39 | 2.14, 2.50, 1.83 |
| | The same with the size set first, which shows the noise | 2.97, 2.51, 3.10 | 2.11, 3.03, 2.74 |
| Copy ranges in the client (`c3b2477`) | Copy of 512 MiB within a mount, s | 1.85, 1.78, 1.86 | 0.28, 0.29, 0.40 |

The copy without the change is the same build with calls of 3 MiB, which it leaves to the kernel. `cp` on an earlier build took 1.74 s.

I expected polling to help a stream, because the old period had always run out during the copy. It did not, and neither did periods
of 100 or 200 µs, or a fixed read-ahead of 16 MiB.

1,024 writers of 1 MiB each in one file (`shared-file`) wrote 0.55 GB/s with release 0.1.0 and 0.86 now. With a file each
(`many-files`) they wrote 0.71 and 0.53, and `read-same` read 2.6 and 3.9. That is one short run each.

## Rejected: timeouts for the kernel's names and attributes

A warm `import torch` (2.10, with its interpreter on the mount) sends 89,000 `GETATTR`, 73,000 `LOOKUP` and 6,000 other requests.

| | Seconds |
| --- | --- |
| Local disk | 3.4 |
| **No timeouts** | 12.1, 11.9 |
| Attributes of directories for 1 ms, one run | 8.3 |
| And entries of directories for 1 s, one run in which the processor was faster too | 3.8 |

Only both reach the goal of twice the local time. But the kernel starts a timeout when the caller wakes, so no lease bounds it, and
the invalidation of an entry needs its parent's lock, which a call that waits for the recall can hold. Without `default_permissions`
the `GETATTR`s of directories would go too, but nothing would check the opening of a FIFO, and the mount does not know a caller's capabilities.

A warm batch of samples from a new mapping takes 1.4 to 1.5 ms, against 0.6 on ext4 and 0.7 to 0.9 on tmpfs. It sends 11 requests.

## Rejected: exact leases for page faults

Eight mounts that only read one read-write mapping get 31 to 41 samples per second each, or 61 to 83 with `MADV_RANDOM`. A grant
reaches to the next lease of another mount, so every fault needs a recall. Commit `674edd1` granted only the faulted pages, and
gave 51 to 68 instead of 60 to 76. The shard's leader was about 70% busy: a fault is at least one log entry and one confirmed read, and
each further lease lengthens the record that every entry rewrites.

Sharing such pages needs notice of the first store, and `fuse_page_mkwrite` gives none.

## Small files

Eight processes made 1,251 and 1,184 durable creates per second with release 0.1.0, and 663 and 802 now. In a scheduler trace of one
`close` of 5.1 ms, the three piece writes took 1.2 to 2.1 ms, and the commit 2.3 ms. Each piece write passed between the server's data thread
and an io_uring worker at least five times in series. Release 0.1.0 bypassed io_uring for memory drives, which is the probable cause.

## Other interfaces

One run each of 512 MiB, in GB/s. `cat`, `dd` and `fio` did not verify their bytes, and Python checked one word of each block that it read.

| | Read | Write |
| --- | --- | --- |
| `cat`; `dd` with 1 MiB reads and 128 KiB writes; `fio` with 4 MiB | 1.5; 1.3; 1.1 | 0.7 (`dd`) |
| Python on libdcfs, calls of 4 MiB, two runs | 1.5, 2.3 | 1.6, 1.9 |
| The same, calls of 128 MiB | 2.6 | |
| The same, calls of 128 KiB | 0.7 | 0.6 |
