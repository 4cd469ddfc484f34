# A change of leader fenced a mount whose reads were queued

- **Found by** the history tester (a model).
- **Symptom.** A mount read through io_uring from busy drives. After a failover it lost its locks and buffered writes on unrelated files.
- **Cause.** Before it acknowledged the new term, the session waited for the holds of older reads, for up to 5 s and without a renewal.
- **Fix.** It waits for one renewal interval, and then ends those holds, as their timeout would.
- **Cost.** Such a read is repeated.
- **Test.** `ImpairedClientTest.ASlowReadCostsItsClientNoLeaseInAFailover`.
