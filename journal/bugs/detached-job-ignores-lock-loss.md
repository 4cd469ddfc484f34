# A detached job went on changing files after its lock was lost

**Found by** the tester of the core fixes (a model).

**Symptom.** A job under `flock` that ran in a new mount namespace, or that outlived its parent, overwrote the next holder's synced file without an error.

**Cause.** The mount required the descriptor's mount id in the caller's `mountinfo`, and the descriptor's opener among the caller's ancestors.

**Fix.** The mount's own `mountinfo` counts too. A process that has the file open is a holder unless other handles of the file, opened by it
or by an ancestor, explain its descriptors. `/proc` does not tell which handle a descriptor has, so the mount counts the distinct ones with `kcmp`. The first
fix did not count, and missed a job that had opened its lock file again.

**Cost.** While a lost lock is open, a detached process with another inherited descriptor of that file gets `EIO` too. A detached job is still
missed if a running ancestor holds a second open of the locked file that the job has not inherited. Both have expected failures:
`test_a_detached_job_with_another_descriptor_of_a_file_with_a_lost_lock_is_no_holder` and
`test_a_job_with_a_lost_lock_changes_nothing_although_its_ancestor_has_the_file_open`.

**Test.** `test_a_detached_job_that_has_inherited_a_lost_lock_changes_nothing`.
