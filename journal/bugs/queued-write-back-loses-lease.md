# A busy mount lost its stores to a mapping when another client read the file

- **Found by** the client tester (a model), by reading. It was then reproduced with 256 writers, drives of 1 MiB/s and no fault.
- **Symptom.** After 23 s the reader got zeros, and the mount's `fsync` gave `EIO`.
- **Cause.** A mount reads no requests from the kernel while too many writes wait for memory. The write-back that the recall needed was queued behind those of other files. The shard counts only progress on the recalled file, which had no stripe yet.
- **Fix.** While writes wait for memory, renewals list every open file as waiting for the drives. A client whose stripes do not progress still loses the lease.
- **Cost.** The reader waits for the queue: 82 s in that run. A recall that is stuck for another reason lasts as long as the overload.
- **Test.** `KernelCacheTest.AWriteBackThatQueuesBehindTheWritesOfOtherFilesKeepsItsLease`.
