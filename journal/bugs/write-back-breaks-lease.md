# `utimes` and `sync` break the write lease of a mapped file (open)

- **Found by** the tester of the mount's fixes (a model), by reading. It is a regression of the fix that keeps mapped pages in `utimes`.
- **Symptom.** The holder of an `F_SETLEASE` write lease gets `SIGIO`, if the file has pages that may be dirty.
- **Cause.** The mount opens the file for `sync_file_range`, and each open breaks such a lease. That call refuses an `O_PATH` descriptor.
- **Why it stays open.** The only notification that writes pages back also drops them, which lost the bytes of direct reads into mappings. That bug was worse.
  No request tells the mount of a lease. Reading `/proc/locks` before each write-back was not tried: it races with `F_SETLEASE`, and costs time for each lock of the host.
- **Test.** `test_utimes_keeps_the_write_lease_of_a_mapped_file`, an expected failure.
