# In a worker, `flush()` of a program's own buffer committed nothing (L144, open)

- **Found by** a tester (a model).
- **Symptom.** A pool's worker flushed 100 records through `io.BufferedWriter(client.open_raw(...))`. None survived the pool's `SIGTERM`.
- **Cause.** `BufferedWriter.flush` only calls the raw file's `write`.
- **Reverted.** The raw file committed each write of a `memoryview` without an object, which such a buffer passes. A tester (a model) found that a commit that fails in an outage then makes the buffer write its bytes twice.
  And `torch.save` passes such views too, so it took 14.3 s instead of 1.4 s on an unbuffered file.
- **Test.** `test_flush_commits_the_own_buffer_of_a_worker_that_is_terminated` is an expected failure.
