# A mount's restart forgot a running punch or copy

- **Found by** a tester (a model).
- **Symptom.** A mount was killed after its reply to a punch, whose thread had yet to run. Another mount overwrote the hole and called `fsync`. After a store to that page, 1,000 of those bytes were zeros for good. With a copy, the store was lost.
- **Cause.** `PageDiscards` had its calls only in the process's memory, so the successor served pages that the thread still zeroed or dropped.
- **Fix.** Each call has a `kPageDiscard` record in the restart log, from just before its reply until its end. The successor recreates it without a pin, so opens with `O_RDWR` and reads of later bytes in the hole wait for the thread.
- **Cost.** Two changes of the restart log for each punch or copy.
- **Remains.** A restart still forgets the threads that lower a size. No loss has been reproduced from that.
- **Test.** `test_a_punch_that_returns_after_a_restart_erases_no_later_write`.
