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
| **Keep the size, and answer with a snapshot of the last block** | Local to the mount. The snapshot has only extents, so it costs no read of data unless the size changes. |

[kernel-cache.md](../docs/kernel-cache.md#cached-reads) has the protocol. `CachedSizes` works as before, towards `get_target_size()` instead of the known size.

## Why a change overtakes a call after 100 ms

An uninspected append keeps its range locked while it announces its size, and a punch keeps its `LeasePin`. A READ can wait for either, so a raise that waits for its call would deadlock.
After an append, the new page is right under both sizes. Only if the bytes of the snapshot have changed does the mount lower the size again.

## What remains

- Mappings and `sendfile` share the pages and the size. They get the snapshot while a call runs, and the old size while it is restored.
- A call that lasts over 20 s, or spans an upgrade or a restart, is forgotten.
- If the stripe of the snapshot has been deleted before the call needs it, the READ fails.
- From reading Linux 6.12: a call keeps references to earlier pages while it waits for a later one. If the file is truncated and rewritten meanwhile, it can cut such a page at the new size, as on a local file system.
- Callers outside the mount's PID namespace all have the id 0. Their call counts as ended whenever none of them has a READ in progress.
