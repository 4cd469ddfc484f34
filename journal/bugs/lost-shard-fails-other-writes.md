# One file on a shard without a quorum made every write of its client fail (partly open)

- **Found by** the history tester (a model).
- **Symptom.** After a write to such a file had failed, even 6 bytes to a file on a healthy shard gave `EIO`.
- **Cause.** Its stripes waited for ids inside the window and the backlog, or for their commit as sealed data. Other writers waited for those to drain, and then recorded a stall.
- **Fix.** A stripe that lacks an id leaves the window and the backlog once its session has expired, and nobody waits for the sealed data of an expired session.
- **Cost.** Other files wait for up to 2.8 s. The kept writes still take their memory, so the other files have less.
- **Open.** The tester of the client fixes (a model) found that other files still get `EIO` if such writes take all the memory for writes, or an append needs all of it. Admitting writes
  beyond the limit would unbound a mount's memory in every outage. Making writers wait for their session before they take memory would stop a mount's request queue after 32 MiB, which is sooner than today.
  The expected failure is `ItsBufferedWritesDoNotBlockAnAppendAboveTheMemoryLimit`.
- **Test.** `LostShardTest`.
