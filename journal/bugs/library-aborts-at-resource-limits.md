# libdcfs aborted its process at a resource limit

**Found by:** the stress tester (a model), and the library tester (a model).

**Symptom:** `SIGABRT` at the limit of descriptors, threads or address space.

**Cause:** The event loop and the buffer pool treated these as violated invariants, worker threads were started inside
coroutines, and the C functions caught no exception.

**Fix:** The C functions convert exceptions to errno values. A loop that cannot start a worker does the work itself.
Under `RLIMIT_AS` a client lowers `memory_limit` to an eighth of it, and maps twice that when it connects, so that its
threads need no more later.

**Cost:** Less cache under `ulimit -v`. An allocation that fails on a client's own thread still ends the process,
because a coroutine cannot propagate the exception.

**Test:** `tests/cluster/test_library_resources.py`: `test_connect_returns_emfile_at_the_descriptor_limit`,
`test_a_connected_client_needs_no_further_thread`, `test_a_client_stays_within_the_address_space_limit`.
