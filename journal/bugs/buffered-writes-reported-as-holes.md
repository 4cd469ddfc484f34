# `tar -S` archived zeros for buffered writes

- **Found by** a fault tester (a model).
- **Symptom.** `st_blocks` was 0 while a file's writes were buffered, so `tar -S` took it for one hole.
- **Cause.** The count covered only committed extents.
- **Fix.** `st_blocks`, `SEEK_HOLE` and `SEEK_DATA` count buffered writes and this mount's writable mapped pages as data.
- **Test.** `test_uncommitted_data_is_never_reported_as_a_hole`.
- **Another mount's stores** were still omitted until their write-back. A request for the attributes now makes the mount write back its writable pages
  if the file has holes. **Cost:** they are read again after each such `stat`. **Test:** `test_the_block_count_includes_the_stores_of_another_mount`.
