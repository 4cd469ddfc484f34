# `get` or `put` between a file and its own path on a mount emptied it

- **Found by** the client tester (a model), by reading.
- **Symptom.** `fs.put("/mnt/dcfs/file", "/file")` truncated the file.
- **Cause.** fsspec opens the target for writing before it reads the source. Only `copy` compared the two files.
- **Fix.** Both raise `SameFileError` if the inode numbers and the change times are equal. A file that changes between the two `stat` calls is not recognized.
- **Cost.** One more `stat` of each side for each file.
- **Test.** `test_a_transfer_between_a_file_and_its_path_on_a_mount_is_refused`.
