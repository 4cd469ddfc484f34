# `put` and `get` overwrote a source through a mount

- **Found by** a tester (a model), on real processes.
- **Symptom.** `put([MOUNT/1, MOUNT/2], ["/2", "/3"])` gave all three files the bytes of `/1`.
- **Cause.** Across the two file systems, each source was compared only with its own target.
- **Fix.** All sources are compared with all existing targets, by inode number and change time.
- **Cost.** One `stat` for each target, and one for each source if any target exists. A file that changes between the two escapes this check.
- **Test.** `test_a_transfer_through_a_mount_overwrites_no_other_source`.
