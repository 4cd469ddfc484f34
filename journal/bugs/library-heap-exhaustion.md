# libdcfs aborted its process when the heap was exhausted (partly open)

**Found by:** the developer of the library fixes (a model).

**Symptom:** `std::bad_alloc` on a client's own thread terminated the process, which lost its uncommitted writes.

**Cause:** The event loop allocates for timers, messages and coroutine frames, and is not exception-safe.

**Fix:** A new-handler makes such a thread wait until the application has freed memory. To the cluster that is a pause.

It first gave up after 25 s in any case. It now waits without a limit while no call is in progress. The client tester (a model) saw from reading that
the buffer pool threw without calling the handler, which it now does: `BufferPoolTest.AFailedAllocationCallsTheNewHandlerWithoutTheLock`.

It still aborted after 25 s of a call (E36), because the thread that could free memory may be that caller. Release 0.5.2 narrows that:

- A call in progress gets memory from a reserve of 32 untouched mappings of 1 MiB, which are unmapped one by one and mapped again after the call. So a single thread can close its files and exit.
- The calling thread uses the reserve too, because it cannot return `ENOMEM` from `close`, `fork`, `exit` or a destructor, such as that of a buffer. Those had aborted at once, or left a lock behind.
- The 25 s count only while no thread of the application uses the processor.
- The first test of that found further immediate aborts: the mapping of the zero buffer, and allocations of OpenSSL and libgcrypt for a new connection. They now call the new-handler.
  From reading: a certificate whose verification lacked memory counted as a refused credential, and `dcfs_submit_reads` could return `ENOMEM` for reads that it had queued.
- The tester of these fixes (a model) found another: a call whose posting failed destroyed an unsatisfied `std::promise`, whose destructor allocates. `CallEvent` replaces it.
  `test_a_call_gives_enomem_whichever_of_its_allocations_fails` shows that.

It costs 32 MiB of address space for each process. With two copies of the library, the handler of the later one waits for both, without the other's reserve.

**Open (E36):** A call that needs more than the reserve, or whose reserve another thread has taken, aborts an idle process after 25 s, or any process at once if a destructor on the calling thread fails. Catching the exception
in the loop would continue with half-updated state, and could commit wrong data. Stopping the loop for good and returning `ENOMEM` was designed but not built: the
loop allocates under mutexes that callers need, such as a read queue's, so the abort would become a hang. An application that sets its own new-handler later replaces this one.

Waiting without a limit would pass the open test, but would hang a job whose threads all wait for the call.

**Tests:** `test_a_client_survives_an_exhausted_heap`, `test_a_client_survives_a_heap_that_stays_exhausted` and its variant `_during_a_call`,
`test_a_single_thread_can_close_fork_and_exit_with_an_exhausted_heap`, `test_a_client_survives_a_failed_allocation_in_openssl`. The open case:
`test_a_client_survives_an_exhausted_heap_during_a_call_of_an_idle_process`.
