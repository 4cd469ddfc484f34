# A copy that a signal ended wrote beyond its count if its target was mapped (L108, partly open)

- **Found by** the tester of the connectors (a model). It was a regression of the fix of L75.
- **Symptom.** An unaligned `sendfile` returned 131,072 and had changed 135,068 bytes, in 131 of 140 short calls.
- **Cause.** After each part, the kernel waits for the page of the split block, whose read waits for the block's lock. The mount then wrote the block's rest, although the kernel checks for a signal after that wait.
- **Fix.** With a signal pending, the mount writes nothing ahead while the thread waits for a page. Then 0 of 313 short calls were wrong.
- **Test.** `test_a_copy_that_a_signal_ends_writes_only_its_count`.
- **Open.** A signal can arrive after the rest is written. If one is pending in the same wait before the next part, the block is torn until that part.
  No reply can count bytes beyond its request. Failing the page's read raises `SIGBUS`. Answering it with the old block needs a lease and a size that both wait for the copy.
