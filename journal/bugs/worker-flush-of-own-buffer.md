# In a worker, `flush()` of a program's own buffer committed nothing (L144)

- **Found by** a tester (a model).
- **Symptom.** A pool's worker flushed 100 records through `io.BufferedWriter(client.open_raw(...))`. None survived the pool's `SIGTERM`.
- **Cause.** `BufferedWriter.flush` only calls the raw file's `write`.
- **Fix.** In a worker, the raw file commits each write that comes from such a buffer, which passes a `memoryview` without an object. The buffers of `Client.open` and of transactions are exempt.
- **Cost.** A full buffer is committed too, because its write equals that of a flush.
- **Test.** `test_flush_commits_the_own_buffer_of_a_worker_that_is_terminated`.
