# The status advised destroying intact data

- **Found by** a tester (a model), on real processes.
- **Symptom.** In an outage of a full cluster it said "delete files". For detached drives it said "replace it", and offered deleting the files. After a full stop it called five servers
  "enough". Without a shard it showed "0 B of files" and no volumes.
- **Cause.** Each advice looked only at its own condition, and a missing answer was the default value.
- **Fix.** Deleting is advised only while the cluster is healthy, or if drives are destroyed. A drive is to be replaced only once it is known that no stripe is unavailable.
  Figures that depend on a lost shard are "unknown".
- **Limit.** `file_bytes` in the JSON and in the metrics is still a number.
- **Tests.** `test_an_outage_of_a_full_cluster_is_no_reason_to_delete_files`, `test_detached_drives_that_stripes_need_are_not_to_be_replaced` and `test_the_figures_of_a_lost_shard_are_unknown`, in a browser.
