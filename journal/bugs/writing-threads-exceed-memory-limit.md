# Each writing thread of libdcfs took 4 MiB beyond `memory_limit` (O27)

- **Found by** a tester (a model).
- **Symptom.** 100 threads took a client with a limit of 64 MiB to several times that.
- **Cause.** A thread copied its data before the write waited for memory.
- **Fix.** Those copies have a budget of an eighth of the limit. A write beyond it waits with the application's own memory, and its thread copies it after the admission.
  Making the thread wait for the budget instead would let one file's lease or shard block the writes to all others.
- **A fix that failed.** The event loop made that copy at first. A tester (a model) wrote from a mapping of the client's own file: the page fault waited for a recall that the loop had to answer, and the client lost its buffered writes.
- **Cost.** Two more thread switches for a write beyond the budget. That was not measured.
- **Tests.** `test_writing_threads_stay_within_the_memory_limit`, `test_writes_from_mappings_of_the_clients_own_files_lose_nothing`.
