# `fstat` of a removed FIFO, directory or `O_PATH` file gave `ESTALE`

- **Found by** the mount tester (a model).
- **Symptom.** `mkfifo f; exec 3<>f; rm f; cat <&3` failed after about a second.
- **Cause.** The kernel sends no open for those, so the shard purged the inode.
- **Fix.** The mount answers with the inode's last attributes and no link, until the kernel forgets it. Changes of such an inode still give `ESTALE`.
- **Cost.** 40 bytes for each inode that the kernel has cached.
- **Test.** `test_a_removed_fifo_stays_usable`.
