# The mount option `readonly_mmap`

## The problem

Several limits of a mount need a writable shared mapping, because the kernel reports no store. Kernels before 6.6 refuse such a mapping of a `direct_io` descriptor,
so most hosts run a path that no test ran: the test machine has Linux 7.3.

| Option | Result |
| --- | --- |
| Refuse such mappings on all mounts | Deletes about 650 lines, but breaks the defaults of `numpy.memmap`, SQLite's WAL mode and LMDB. Not built. |
| Refuse them for single descriptors | The kernel has one flag for the whole connection. |
| **A mount option that omits `FUSE_DIRECT_IO_ALLOW_MMAP`** | Deletes nothing, and lets the tests run that path. |

## What the tests showed

- Omitting the flag was not enough. The mount still read pages under write leases while a file was open with `O_RDWR`, so two mounts took read-only pages from each other,
  and a truncation could still be answered early. It now knows that no page can become dirty.
- Two tests of stalled writes hung. On Linux 7.3 an open without `direct_io` waits in `fuse_file_cached_io_open` for the parallel direct writes in progress. Kernels before 6.6 have no
  such wait. Giving up parallel writes would avoid it, but slow every shared file, so the variant of that test opens its readers first.
- The test of stalled reads does not apply: a cached read takes its pages before it touches the buffer that stalls it.

## Why it is not the default

The commit "Refuse writable shared mappings unless the mount has -o writable_mmap" makes it the default, and the next one reverts that. It would end L4, L7, L25 and L62 on default mounts.
But each `read` of a read-only descriptor would then use the page cache, which [is still not exact](cached-reads.md#what-remains) for io_uring, across a restart, or beside a shrink. A wrong `read` is worse than L4.

The mount's tests were run once on that commit, before the later fixes of cached reads. Most failures were `ENODEV` from tests that need the option. These others were not examined or remain:
`test_a_stalled_write_shows_no_torn_block` hangs in its `open`, `test_a_stalled_read_returns_no_torn_block` fails for vectored calls, and `stress-ng` did not end within 150 s.
