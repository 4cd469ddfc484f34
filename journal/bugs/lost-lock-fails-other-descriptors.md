# A lost lock failed every process that had its file open (E8)

- **Found by** the tests that [an earlier fix](detached-job-ignores-lock-loss.md) had to give up.
- **Symptom.** After a pause of 3 s, a process that had never held the lock got `EIO` from each change.
- **Cause.** `/proc` does not tell which handle a descriptor has, so each descriptor of the file counted.
- **Fix.** The kernel tells it in a `FLUSH`. If that rule would fail a caller, a notifier thread copies its descriptors of the file with `pidfd_getfd`, and closes the copies. The caller is a holder if one
  of the handles has set the lock. Any doubt makes it one too: a copy that fails or that `kcmp` does not confirm, a missing `FLUSH`, or no answer within 3 s.
  The last covers kernels in which a close waits for an inode lock that the caller holds. Only that thread waits for that.
- **Cost.** One copy and one request for each such descriptor and change, while a lock is lost or its session is about to expire.
- **Open.** A mount that may not trace the caller keeps the old rule. I/O on the other descriptors of that file still fails. A libdcfs client fails as a whole, because its threads share all descriptors.
- **Tests.** `test_only_the_descriptor_of_a_lost_lock_makes_a_process_its_holder`, and the restored `test_a_detached_job_*` in `test_lock_loss.py`.
