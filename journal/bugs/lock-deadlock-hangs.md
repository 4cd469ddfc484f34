# A deadlock between fcntl locks hung

- **Found by** a reviewer of the documents (a model), as K53.
- **Symptom.** Two processes that each waited for the other's record lock hung, where Linux gives one of them `EDEADLK`.
- **Cause.** The kernel leaves the locks of a FUSE mount to the daemon, and no shard or client sees all waits.
- **Fix.** Each waiting call has a chain of the waits that block it. Renewals publish it where its owner holds locks, and a conflict returns the holder's chain (`client/lock_waits`). The latest wait of a cycle fails. A chain names calls, not only owners, so an outdated one cannot close a cycle. As in Linux, `flock` and open-file-description locks take no part.
- **Cost.** The error comes after up to 1 s for each process of the cycle. A mount that may not trace the caller takes an open-file-description lock for a process's.
- **Tests.** `LockDeadlockTest`, `test_a_deadlock_between_record_locks_fails_one_call`.
- **An interrupted wait** stays in the published chains for up to 0.5 s, and a tester suspected a false `EDEADLK` from that. By reasoning there is none: only the latest wait of a cycle fails, and each other wait has copied its chain, so all of them were waiting when it began. Linux fails that call too. This needs wall clocks that order the starts correctly.
