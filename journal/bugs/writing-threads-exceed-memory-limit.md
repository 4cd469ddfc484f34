# Each writing thread of libdcfs took 4 MiB beyond `memory_limit` (O27)

- **Found by** a tester (a model).
- **Symptom.** 100 threads took a client with a limit of 64 MiB to several times that.
- **Cause.** A thread copied its data before the write waited for memory.
- **Fix.** Those copies have a budget of an eighth of the limit. A write beyond it waits with the application's own memory, and the event loop copies it after its admission.
  Making the thread wait for the budget instead would let one file's lease or shard block the writes to all others.
- **Cost.** With the default limit, the event loop copies data once more than 32 threads write 4 MiB each. That was not measured.
- **Test.** `test_writing_threads_stay_within_the_memory_limit`.
