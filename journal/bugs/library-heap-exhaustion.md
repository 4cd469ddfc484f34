# libdcfs aborted its process when the heap was exhausted (partly open)

**Found by:** the developer of the library fixes (a model).

**Symptom:** `std::bad_alloc` on a client's own thread terminated the process, which lost its uncommitted writes.

**Cause:** The event loop allocates for timers, messages and coroutine frames, and is not exception-safe.

**Fix:** A new-handler makes such a thread wait until the application has freed memory. To the cluster that is a pause.

**Open:** After 25 s it still aborts, because the thread that could free memory may be waiting for the client. Catching the exception
in the loop would continue with half-updated state, and could commit wrong data. An application that sets its own new-handler later replaces this one.

**Tests:** `test_a_client_survives_an_exhausted_heap`. The open case: `test_a_client_survives_a_heap_that_stays_exhausted`.
