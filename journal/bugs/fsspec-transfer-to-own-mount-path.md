# `get` or `put` between a file and its own path on a mount emptied it

- **Found by** the client tester (a model), by reading.
- **Symptom.** `fs.put("/mnt/dcfs/file", "/file")` truncated the file.
- **Cause.** fsspec opens the target for writing before it reads the source. Only `copy` compared the two files.
- **Fix.** Both raise `SameFileError` if the inode numbers and the change times are equal. The tester of the client fixes (a model) still emptied a file that was being written, because its two change
  times differed. Equal inode numbers now suffice if the local file changes during the check.
- **Cost.** One more `stat` of each side for each file.
- **Test.** `test_a_transfer_between_a_file_and_its_path_on_a_mount_is_refused`, `test_a_transfer_to_its_own_path_on_a_mount_is_refused_while_the_file_changes`.
