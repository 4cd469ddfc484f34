# A `stat` deadlocked with a mount that stored to the file and set its times (L70)

- **Found by** a tester (a model), with random calls. Release 0.4.1 has it too.
- **Symptom.** One mount wrote a sparse file, called `futimens` and stored to its mapping. Another wrote a different range and called `stat`, which took 23 s. The first mount then lost its lease, its stores and its buffered writes.
- **Cause.** The `stat` asks for a commit, for which the mount opens its own file to write the pages back. That GETATTR ignores remote writes. But it was repeated after a commit with new times, and the repetition waited for the commits of all writers, its own included.
- **Fix.** `OpenFileTable::overlay_attributes` repeats a query with the same `RemoteWrites`.
- **Cost.** None.
- **Test.** `test_a_stat_beside_stores_and_time_changes_on_another_mount_fences_no_mount`.
