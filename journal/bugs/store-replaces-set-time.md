# A store to a mapping replaced a time that was set later

- **Found by** the client tester (a model).
- **Symptom.** After a store, `utimes` and `munmap`, the modification time was that of the `munmap`.
- **Cause.** A store gets its time at its write-back, and `utimes` committed only the buffered writes.
- **Fix.** The mount writes back the writable pages before it sets the time. `stat` alone still shows a store's time only from its write-back, because
  the kernel reports no store. docs/posix.md said that only of other mounts, and now says it of all.
- **Cost.** Those pages are read again. A device that is [reading into them](read-into-mapping-loses-bytes.md) meanwhile loses its bytes:
  `test_a_read_from_a_local_disk_into_a_mapping_survives_utimes`, an expected failure.
- **Test.** `test_an_earlier_store_does_not_replace_a_time_that_was_set`.
