# A dropped `Client` held the GIL while it disconnected

**Found by:** the library tester (a model).

**Symptom:** With the servers paused, every Python thread stopped for 5 s.

**Cause:** The native object's destructor ran with the GIL, and libdcfs held its process-wide mutex through the
disconnection.

**Fix:** The last reference to a native object releases the GIL. libdcfs takes the mutex only after the sessions are
closed.

**Cost:** None.

**Test:** `tests/cluster/test_library_resources.py`: `test_a_dropped_client_releases_the_gil_while_it_disconnects`.
