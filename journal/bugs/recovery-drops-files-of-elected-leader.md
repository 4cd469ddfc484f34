# A recovery dropped files that a newly elected leader had confirmed

- **Found by** a tester (a model).
- **Symptom.** `recover-quorum` exited with 0, and the 16 to 21 files that a client had closed in the 4 s before the activation gave `ENOENT`.
- **Cause.** Nothing stopped the old replicas between the last survey and the activation, and that survey is 4 s old when a server is silent.
- **Fix.** The replicas are [suspended](../replica-suspension.md) before their positions are read for the last time, and a server refuses an activation if its replica has passed the source.
- **Cost.** A group that elects a leader just before the suspension pauses until the command's locks expire, 3 s after its refusal. A command that stalls for 3 s in its last step must be repeated.
- **Test.** `ReturningVoterTest`, of whose eight delays two failed before, and `RandomRecoveryTestWithRacks`. `SuspendedReplicaTest` checks that the replicas resume.
