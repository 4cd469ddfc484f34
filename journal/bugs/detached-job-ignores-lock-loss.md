# A detached job went on changing files after its lock was lost

**Found by** the tester of the core fixes (a model).

**Symptom.** A job under `flock` that ran in a new mount namespace, or that outlived its parent, overwrote the next holder's synced file without an error.

**Cause.** The mount required the descriptor's mount id in the caller's `mountinfo`, and the descriptor's opener among the caller's ancestors.

**Two fixes that failed.** `/proc` does not tell which handle a descriptor has. The first fix counted a process's distinct descriptors with `kcmp`, and let the opens of its
ancestors explain them. The second also compared descriptors across processes. Each had a counterexample. The last one was silent: a job went on writing if the lock's opener had
closed the lock's descriptor and kept an inherited one. Asking through a `pidfd_getfd` copy would be exact, but its close runs `fuse_flush`, which takes the inode lock that the waiting caller can hold.

**Fix.** The mount no longer asks where a descriptor came from. Every process that has the file open on the mount is a holder, and so is one whose descriptors cannot be read.
The device comes from `statx` of `/proc/TID/fd/N`, so mount namespaces do not matter. One exception is exact: a handle that the process opened after the loss, and of which it has
closed no descriptor, accounts for one of its descriptors. So a process recovers by reopening the file, even while the lock's owner has not closed it.

**Cost.** Processes that only had the file open got `EIO` too. That rule is now only the [fallback](lost-lock-fails-other-descriptors.md).

**Tests.** `test_lock_loss.py`, in particular `test_a_detached_job_with_a_lost_lock_changes_nothing_although_the_opener_keeps_another_descriptor`, and `LockAttributionTest`.
