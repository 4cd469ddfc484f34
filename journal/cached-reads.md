# Reads through the page cache

## The problem

A mount that refuses writable shared mappings cannot give a read-only descriptor `FOPEN_DIRECT_IO`, because that would refuse its shared mappings too. Its `read` then combines
pages with the kernel's cached size, and other clients change both during the call.

The earlier code assumed the order of Linux 6.12: the pages first, then the size. A minimal FUSE server showed that the test kernel, Linux 7.3, also bounds the call by the size at its start.
It raised the size from 16 to 32 bytes during the READ and replied with 32, and `pread` returned 16. A size that it lowered during the READ did apply. So no order of a raise and a reply is right on both kernels.
The size must not grow during a call.

## Options

| Option | Result |
| --- | --- |
| A prepare phase, in which all mounts drain their readers before a size changes | Exact, but it needs a new message through the shard, and doubles the round trips of each append. Not built. |
| Delay the recall of the read lease until the calls have ended | A call needs further extents, and that request waits behind the writer. Not built. |
| Fail the READ | The call returns the bytes before that page, which looks like the end of the file. |
| **Keep the size, and answer with a snapshot of the last block** | Local to the mount. A call that reaches that block fetches it once for each version and open. |

[mount.md](../docs/design/mount.md#cached-reads) has the protocol. `CachedSizes` works as before, towards `get_target_size()` instead of the known size.

## Why a change overtakes a call after 100 ms

An uninspected append keeps its range locked while it announces its size, and a punch keeps its `LeasePin`. A READ can wait for either, so a raise that waits for its call would deadlock.
After an append, the new page is right under both sizes. Only if the bytes of the snapshot have changed does the mount lower the size again.

## What the first version got wrong

A tester (a model) found these within 15 minutes.

| Defect | Cause | Fix |
| --- | --- | --- |
| A mapping went back to overwritten bytes, or raised `SIGBUS` | `SEEK_END` counted as a call, and each READ got the snapshot | The mount reads the system call. The READ of another thread gets a differing snapshot only if a call sleeps and no earlier READ is pending. Each reply of the same size renews the snapshot. |
| A slow call ended without its last block | The snapshot had only extents, and an overwritten stripe is deleted within milliseconds | The block is fetched when the call begins |
| A slow call delayed all readers of a growing file | All calls shared one size | A call that ends before the last block neither waits nor delays a change |
| io_uring returned a block of two versions, in 73 of 2,051 reads | It seems to continue a short read with a second GETATTR, which got the next version | It gets no snapshot: 0 of 1,958 |
| Callers outside the PID namespace got the old size | They all have the id 0 | Their opens have `FOPEN_DIRECT_IO` |
| A starved call got new bytes under an intermediate size | A shrink overtook it before it had read the size | Only a call that has slept or computed is overtaken |

An untraced mount also refused each call for 25 s while a thread that had changed the size waited in `vfork`, which looked like a wait for a page.

## What remains

- Mappings and `sendfile` share the pages and the size. They get the snapshot while a call runs, and the old size while it is restored.
- A call that lasts over 20 s, or spans a restart, is forgotten. An upgrade waits for the calls that began within the last 5 s.
- io_uring is as in release 0.5.0, where 1 of 1,345 reads was wrong. It can also take a snapshot that another call has loaded. The mount cannot tell its second call from a new operation.
- The size cannot be lowered while a write on the same mount has its reply and waits for the page, so the READ fails (E42). That follows another client's shrink, or a write that has overtaken a call.
  Answering such a READ on Linux 7.3 gave zeros in `sendfile`, so that kernel too raises the size after it has dropped the pages.
  An inspected write therefore waits for up to 2 s for the calls. With the mount paused for three quarters of the time, that ended the errors in 6 of 6 runs of 14 s; 2 of 6 had failed before.
  Not tried: admitting a call only after the last write's thread has left.
- From reading Linux 6.12: a call keeps references to earlier pages while it waits for a later one. If the file is truncated and rewritten meanwhile, it can cut such a page at the new size, as on a local file system.
- Before Linux 6.6, callers outside the PID namespace keep the page cache. Their call counts as ended whenever none of them has a READ in progress.
