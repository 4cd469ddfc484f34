# Waiting writes blocked the write-backs that they waited for

- **Found by** the client tester (a model).
- **Symptom.** One asynchronous write above the memory limit, to pages that had been mapped, hung its mount for 100 s. With 512 asynchronous writes in flight, a
  recall of dirty pages hung it for good.
- **Cause.** Writes reserved memory and then waited for an invalidation, while the mount stopped reading requests until memory was free. And write-backs share
  the kernel's background slots, of which the mount allowed 256, with asynchronous calls.
- **Fix.** A write invalidates its pages before it reserves memory. The mount allows 65,535 background requests.
- **Limit.** The kernel caps that number for a mount by another user than root. A recall of dirty pages can still wait behind writes that fill the whole write memory.
- **Tests.** `test_a_write_above_the_memory_limit_to_pages_that_were_mapped_returns`, `test_a_deep_queue_of_writes_blocks_no_write_back`.
