# One file on a shard without a quorum made every write of its client fail (partly open)

- **Found by** the history tester (a model).
- **Symptom.** After a write to such a file had failed, even 6 bytes to a file on a healthy shard gave `EIO`.
- **Cause.** Its stripes waited for ids inside the window and the backlog, or for their commit as sealed data. Other writers waited for those to drain, and then recorded a stall.
- **Fix.** A stripe that lacks an id leaves the window and the backlog once its session has expired, and nobody waits for the sealed data of an expired session.
- **Cost.** Other files wait for up to 2.8 s. The kept writes still take their memory, so the other files have less.
- **Memory.** The tester of the client fixes (a model) found that other files still got `EIO` if such writes took all the memory for writes, or an append needed all of it.
  Memory is now counted by session. Valid sessions get an eighth of it, or one write, whatever expired ones keep, and a writer that lacks memory leaves the queue while its session is expired.
  That can exceed the limit by as much.
- **Requests (E2).** A mount read no request while 32 MiB waited for memory, for up to 25 s. The writes of expired sessions no longer count for that while another session is valid.
  That costs up to 1 MiB for each waiting thread. In a whole outage the bound still holds. Test: `WritesThatWaitForMemoryDoNotStopTheRequestsOfAMount`.
- **Open.** Writes that wait for a large append still count.
- **Test.** `LostShardTest`.
