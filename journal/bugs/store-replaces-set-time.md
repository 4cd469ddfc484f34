# A store to a mapping replaced a time that was set later

- **Found by** the client tester (a model).
- **Symptom.** After a store, `utimes` and `munmap`, the modification time was that of the `munmap`.
- **Cause.** A store gets its time at its write-back, and `utimes` committed only the buffered writes.
- **Fix.** The mount writes back the writable pages before it sets the time. `stat` alone still shows a store's time only from its write-back, because
  the kernel reports no store. docs/user/posix.md said that only of other mounts, and now says it of all.
- **Regression**, found by the tester of the fixes (a model). That write-back dropped the pages, so a device that was
  [reading into them](read-into-mapping-loses-bytes.md) lost its bytes. The mount now opens the file itself and calls `sync_file_range`, which keeps them:
  `test_a_read_from_a_local_disk_into_a_mapping_survives_utimes`. A mount that [cannot open the file](user-mount-cannot-open-its-files.md) still drops them, because no notification
  writes back a page without dropping it (fs/fuse/notify.c).
- **Still open.** `stat` misses a store until its write-back, which POSIX allows: `test_stat_shows_the_time_of_a_store`. `fuse_page_mkwrite` sends no request.
  A write-back for each `stat` was rejected: the new time makes `fuse_change_attributes` drop all pages, so a `stat` would lose a device's bytes as `utimes` did.
- **Test.** `test_an_earlier_store_does_not_replace_a_time_that_was_set`.
