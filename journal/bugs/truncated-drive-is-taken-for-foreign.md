# A drive file that is truncated during writes never returns (U20)

- **Found by** `dcfs bench faults`, and reproduced by a tester (a model).
- **Symptom.** The drive stayed `out`, as holding foreign data, until `dcfs erase-drive`.
- **Cause.** The server's own writes extended the file before the check of each second noticed. It then had pieces, no superblock, and another size than `drive_size`. A halved file with one damaged journal block was refused too.
- **Fix.** Before the server closes such a file, it empties it through its open descriptor, if it has written to it since the last successful check and the first block is zero.
  A file below `drive_size` that starts with the superblock of a larger drive, and has no foreign signature, is formatted with the manager's permission.
- **A regression**, found by a tester of the first fix (a model) before any release. That fix formatted every short file that started with only zeros and journal blocks, and so overwrote a sparse image at a drive's path.
  Remembering the file's inode number was rejected, because file systems reuse it.
- **Second fix.** A server that stopped within 2 s of the truncation still left such a file. Each write now checks the size before and after itself. It does not start on a truncated file, and empties one that it has extended. That costs two calls of `fstat`.
  A file that had its size after the last write is never emptied, so `cp` of an image onto an idle drive keeps it.
- **Limit.** The server must survive the completion of the writes that were in flight at the truncation.
- **Tests.** `FileDrive.AWriteDoesNotExtendATruncatedFile`, `WritesThatRaceWithATruncationLeaveTheFileEmpty`, `test_a_drive_file_that_is_truncated_during_writes_returns`, `test_a_shorter_file_with_other_data_in_place_of_a_drive_is_kept` and `test_a_truncated_drive_file_with_a_damaged_journal_block_returns`.
