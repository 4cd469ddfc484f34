# libdcfs aborts its process when the heap is exhausted (open)

**Found by:** the developer of the library fixes (a model).

**Symptom:** `std::bad_alloc` on a client's own thread terminates the process, which loses its uncommitted writes.

**Cause:** The event loop allocates for timers, messages and coroutine frames, and is not exception-safe.

**Fix:** None yet. Catching the exception in the loop would continue with half-updated state, and could commit wrong
data.

**Test:** `tests/cluster/test_known_issues_library.py`: `test_a_client_survives_an_exhausted_heap`, an expected failure.
