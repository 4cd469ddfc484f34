# A drive file that is truncated during writes never returns (U20)

- **Found by** `dcfs bench faults`, and reproduced by a tester (a model).
- **Symptom.** The drive stayed `out`, as holding foreign data, until `dcfs erase-drive`.
- **Cause.** The server's own writes extended the file before the check of each second noticed. It then had pieces, no superblock, and another size than `drive_size`. A halved file with one damaged journal block was refused too.
- **Fix.** With the manager's permission, a file below `drive_size` is formatted if it starts with only zeros and journal blocks, or with the superblock of a larger drive and no foreign signature. Treating every such file as dedicated was rejected: it would overwrite another program's file at that path.
- **Tests.** `test_a_drive_file_that_is_truncated_during_writes_returns` and `test_a_truncated_drive_file_with_a_damaged_journal_block_returns`.
