# A write whose buffer ended with its mapped file lost a block

- **Found by** a reviewer of the known limits (a model).
- **Symptom.** A large unaligned write returned a short count, its last block was not stored, and `fsync` failed.
- **Cause.** The mount kept the cut block for the next part, because the memory map showed a readable page. That page was beyond the end of its file.
- **Fix.** The mount also compares the page's offset with the file's cached size, through `/proc/TID/map_files`.
- **Second fix.** That path needs `CAP_SYS_ADMIN`, and the file can be truncated after the check. The mount now reads the rest of the block from the caller before it replies, and ends the call
  at the block boundary if it cannot ([caller-inspection.md](../caller-inspection.md)): `test_a_write_whose_mapped_source_is_truncated_stores_its_short_count`.
- **Tried:** treating a call whose next page maps a file like one that cannot be inspected, so that its cut block is held and then stored. The expected failure passed. But with
  the first cut just before a page that stalls for 5 s, four of the five stall and crash cases of `test_split_calls.py` failed, two of them with a torn block, against none without it.
  That would concern every unaligned write from a mapped file, so it was dropped.
- **Test.** `test_a_write_that_stops_at_the_end_of_a_mapped_file_stores_its_short_count`.
