# libdcfs aborted its process when the heap was exhausted (partly open)

**Found by:** the developer of the library fixes (a model).

**Symptom:** `std::bad_alloc` on a client's own thread terminated the process, which lost its uncommitted writes.

**Cause:** The event loop allocates for timers, messages and coroutine frames, and is not exception-safe.

**Fix:** A new-handler makes such a thread wait until the application has freed memory. To the cluster that is a pause.

It first gave up after 25 s in any case. It now waits without a limit while no call is in progress. The client tester (a model) saw from reading that
the buffer pool threw without calling the handler, which it now does: `BufferPoolTest.AFailedAllocationCallsTheNewHandlerWithoutTheLock`.

**Open:** If a call is in progress for 25 s of that time it still aborts, because the thread that could free memory may be that caller. Catching the exception
in the loop would continue with half-updated state, and could commit wrong data. Stopping the loop for good and returning `ENOMEM` was designed but not built: the
loop allocates under mutexes that callers need, such as a read queue's, so the abort would become a hang. An application that sets its own new-handler later replaces this one.

Nothing further was built. Waiting without a limit would pass the open test, whose memory is freed by another thread, but would hang a single-threaded job for good.

**Tests:** `test_a_client_survives_an_exhausted_heap`, `test_a_client_survives_a_heap_that_stays_exhausted`. The open case:
`test_a_client_survives_a_heap_that_stays_exhausted_during_a_call`.
