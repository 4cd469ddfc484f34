# Calls that waited for one lock of the kernel each added 1.6 s to an outage (O16, most of E72)

- **Found by** testers (models).
- **Symptom.** The last of eight `mkdir` calls in one directory, or of eight overwrites of one file, got its `EIO` after over 30 s.
- **Cause.** The kernel runs them in sequence. A request that follows a timeout waits 1.6 s, because it may be a new call after the shard's return. It does not tell how long its thread has waited.
- **Fix.** After a timeout, a worker lists the threads that sleep uninterruptibly. The 1.6 s of such a thread's next requests count from that listing. Of 40 calls, the last now fails after 26.7 s.
- **Rejected.** Failing each request at once that follows a timeout on its inode. A new call just after the end of the outage would get `EIO`.
- **Cost.** One read of `/proc` for each thread of the host, about every 1.6 s while calls time out.
- **Test.** `test_concurrent_calls_in_one_directory_fail_within_30_seconds`.
- **Open.** No signal ends the wait for a lock of the kernel, and one rename between directories still blocks the others. A mount does not see the threads outside its PID namespace.
