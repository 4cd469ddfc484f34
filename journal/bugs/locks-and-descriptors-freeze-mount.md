# 900 locks and 900 descriptors froze a mount, which then lost its locks

**Found by:** a tester (a model).

**Symptom:** One process held 900 locks, and another with 900 open files called `mkdir`. The mount stopped for 5 to 7 s, and another mount took a held lock. It was new in 0.3.0.

**Cause:** Each renewal asks for each pending change whether its caller holds each lock. Each answer listed all the caller's descriptors, on the event loop.

**Fix:** A request lists them once, on a worker thread. Until that ends, a held lock counts as the caller's, which can only shorten a deadline, and with a lost lock the change waits. A renewal never waits.

**Cost:** While a mount has a lost lock, each change by another process waits for a worker thread. A renewal still makes one lookup in memory for each lock and pending change.

**Tests:** `test_many_locks_and_the_many_descriptors_of_another_process_delay_no_renewal`, `LockAttributionTest.OneListingInTheBackgroundAnswersForAllLocks`.
