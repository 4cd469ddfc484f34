# One file on a shard without a quorum made every write of its client fail

- **Found by** the history tester (a model).
- **Symptom.** After a write to such a file had failed, even 6 bytes to a file on a healthy shard gave `EIO`.
- **Cause.** Its stripes waited for ids inside the window and the backlog, or for their commit as sealed data. Other writers waited for those to drain, and then recorded a stall.
- **Fix.** A stripe that lacks an id leaves the window and the backlog once its session has expired, and nobody waits for the sealed data of an expired session.
- **Cost.** Other files wait for up to 2.8 s. The kept writes still take their memory, so the other files have less.
- **Test.** `LostShardTest`.
