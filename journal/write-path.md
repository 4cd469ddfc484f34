# The client's write path

## Problem

`write()` must return at memory speed, every later read on any client must see it, and no 4 KiB block may ever show half
of it. Stripes are immutable and 8 MiB wide, applications write anything from one byte to gigabytes, and the same code
must keep memory drives and 50 MiB/s drives busy.

## Decisions

The alternatives below were rejected by reasoning. None of them was built, so they have no numbers.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Buffer | An interval map of references, with small writes copied into chunks that double from 4 to 512 KiB | A page or stripe buffer per file: it copies large writes, and 4,096 open files exceed any limit |
| Order of commits | The order of sealing, batched | Only overlapping stripes in order: no head-of-line blocking, but it needs a dependency graph, and a crash leaves holes in a sequential file instead of a prefix |
| Back-pressure | A window sized by store latency, plus 16 MiB of backlog | Memory alone: 448 MiB per client is seconds of queue on slow drives, and every recall and `fsync` waits for it |
| A read that races our own commit | Lay the buffer over the reply, and ask again if the reply's version is below one of our commits | Copy the buffer before asking: an old part of a block can then land on a newer committed block |
| A mutation that times out or is cancelled | Retry it in the background, with the shard's cache off until it is answered | Drop the cache once: the mutation can execute later, and our own leases are not recalled for it. Close the session: that loses other files' writes |

## Measurements

In the simulator, one stream of 768 MiB in 1 MiB calls on 12 servers with one 50 MiB/s drive each
(`ClientEfficiencyTest.OneStreamKeepsSlowDrivesBusyWithAShortQueue`): writing uses 98.6% of the drives' bandwidth, the
final `fsync` takes 0.35 s, and reading back uses 89%. The first constants (300 ms target, 16 MiB floor) gave this, and
were not tuned.

On a real mount with 12 servers on memory drives, on a 32-core machine with a load average of 23 from other work, one
stream wrote 0.77, 0.83 and 0.87 GB/s and read 0.85, 0.79 and 1.02 GB/s. The profile of the mount was kernel copies,
page pinning, parity and CRC; no function of the file layer was among the top twelve. These are not quiet-machine figures.

## Blocks that the kernel cuts

The kernel can cut a call inside a block and does not say whether more follows. A write keeps the bytes of the cut block
aside until the thread's next request. A read keeps the rest of the block, which would be stale if the call had in fact
ended, so it also delays conflicting writes and recalls. On a contended file there is no read lease to delay, and the
reader takes a write lease instead.

The first version passed every sequential model test, and failed the concurrent history check on all four seeds, with torn
blocks or a 25 s stall. Reading the code then found these faults, which were fixed together:

- A reader that held a block asked for extents, and queued at the shard behind the writer that was waiting for that
  block. The shard now answers the holder of a covering lease at once, and the reader's lease reaches to infinity if it
  meets the end of the file.
- The rule that ends a chain of appends while others wait also ended read holds during a slow fetch.
- A new leader's term dropped the kept bytes. The client now acknowledges the term only after those holds have ended.
- `fsync` through one handle ended the holds of all the others.
- Cache eviction released a read lease without waiting for the holds on it. It now takes the path of a recall.

A wrong guess: that only requests of the maximum size are cut, so that one 200 ms timeout would rarely be paid. Vectored
calls are cut after 256 segments of any size, so every unaligned request of 4 KiB or more is held, and the timeout now
scales with its length. The cost remains visible: four threads on two mounts appended 4,570 records/s of 100 bytes, which
are never held, and 690 records/s of 5,000 bytes.
