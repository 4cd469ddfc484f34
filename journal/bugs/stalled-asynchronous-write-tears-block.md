# A stalled asynchronous write tore a block

- **Found by** a fault tester (a model).
- **Symptom.** A large unaligned `io_submit` write waited over 2 s for a page of its buffer, and another mount read a block that was half
  new.
- **Cause.** The kernel cuts the call inside a block, and does not mark the last part. The mount cannot read the length of such a call, so
  it holds the block only for a limited time ([split-calls.md](../split-calls.md#what-remains)).
- **Fix.** Only narrowed: a thread that waits for a page keeps the hold for 20 s.
- **Cost.** Other clients wait for that block as long.
- **Still open.** A longer stall, or a crash of the mount between the parts of an `O_SYNC` write, still tears the block. Nothing further was tried: the first part may be a whole call,
  which must be durable at its reply, and visible to others within a bounded time.
- **Test.** `test_an_interrupted_asynchronous_write_tears_no_block`, which is expected to fail.
