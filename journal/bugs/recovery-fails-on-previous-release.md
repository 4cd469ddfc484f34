# The recovery of release 0.5.0 failed on servers of 0.4.1 (E100)

- **Found by** a tester (a model).
- **Symptom.** It replaced the groups, and then failed with `method ... is not registered`. The shards served no client.
- **Cause.** The repair always called `RestartTrashRetention`, which is new in 0.5.0.
- **Fix.** It is called only if the trash has an entry. With entries and such a server, the plan is refused before any change.
- **Test.** `test_this_release_restores_a_cluster_that_runs_the_previous_one`.
