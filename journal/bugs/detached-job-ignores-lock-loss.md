# A detached job went on changing files after its lock was lost

**Found by** the tester of the core fixes (a model).

**Symptom.** A job under `flock` that ran in a new mount namespace, or that outlived its parent, overwrote the next holder's synced file without an error.

**Cause.** The mount required the descriptor's mount id in the caller's `mountinfo`, and the descriptor's opener among the caller's ancestors.

**Fix.** The mount's own `mountinfo` counts too. A process that has the file open is a holder unless other handles of the file, opened by it
or by an ancestor, explain its descriptors. `/proc` does not tell which handle a descriptor has, so the mount counts the distinct ones with `kcmp`. The first
fix did not count, and missed a job that had opened its lock file again.

**Two errors of that count.** An ancestor's separate open passed for the origin of the job's descriptor, and a daemon's own inherited descriptor passed for the lock's. The mount
now compares the descriptors across processes. What an ancestor has kept for itself explains nothing in the caller. A caller is no holder if the lock's opener still
has as many open files as it has opened, and shares none with it. Tests: `test_a_job_with_a_lost_lock_changes_nothing_although_its_ancestor_has_the_file_open` and
`test_a_detached_job_with_another_descriptor_of_a_file_with_a_lost_lock_is_no_holder`.

**Cost.** While a lost lock is open, a change by a process that has that file open reads the descriptor tables of its openers too. By reading, a detached job is now missed if the
lock's opener has closed the lock's descriptor but keeps an inherited one of the same file, which the job has not inherited.

**Open.** If both openers have exited, either descriptor passes for the lock's, so both processes get `EIO`:
`test_a_detached_job_is_no_holder_of_the_lost_lock_of_another_detached_job`. `fdinfo` (fs/proc/fd.c) shows nothing that the mount chooses, and `fuse_file_flock` keeps no lock in
the kernel. Asking through a `pidfd_getfd` copy would be exact, but was not built: its close runs `fuse_flush`, which takes the inode lock that the waiting caller can hold.

**Test.** `test_a_detached_job_that_has_inherited_a_lost_lock_changes_nothing`.
