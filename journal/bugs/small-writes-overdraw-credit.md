# Small writes took too little space credit

**Found by** the mount tester and the storage tester (models).

**Symptom.** One byte in each of 15,000 open files was accepted where 617 fitted. The stripes used up the rebuild reserve, and
2,600 `close` calls failed.

**Cause.** All buffered bytes of a client were priced as one run of stripes, but each file needs a stripe of at least 12 KiB. A
search for the same mistake found that a new leader of the manager granted outstanding credit again.

**Fix.** Each `WriteReservation` holds the raw size of stripes with only its own data, and is priced again when it merges or
splits. In its first second, a new leader grants only the margin above the fill limit.

**Cost.** Buffered writes of 64 KiB hold an eighth more credit until they are sealed. On a very small cluster, a large write can
wait up to a second longer after a failover.

**Test.** `SmallWriteCreditTest` and `SpaceCreditTest.ANewLeaderDoesNotGrantOutstandingCreditAgain`.
