# The monitor grew with each scrape (O29)

- **Found by** a tester (a model), on real processes.
- **Symptom.** With 1,000 volumes of 20 users, each scrape added 40 MiB, up to 1.3 GiB.
- **Cause.** Each of the HTTP server's 32 threads built the series itself, and jemalloc keeps the freed pages in that thread's arena.
- **Fix.** The thread that polls builds them, for one request at a time. `mallopt(M_ARENA_MAX)` was tried first, and has no effect on jemalloc.
- **Cost.** Concurrent scrapes take turns, and a poll waits for at most one of them at each step.
- **Test.** `test_the_memory_of_the_monitor_does_not_grow_with_its_scrapes`. With 100 volumes it grew by 153 MiB before the fix.
