# A stopping mount dropped the stores to mappings

- **Found by** the client tester (a model).
- **Symptom.** After `SIGTERM` the mount exited with 0, and a store to a shared mapping was gone.
- **Cause.** It stopped reading requests at once, and the kernel sends dirty pages only as requests.
- **Fix.** It refuses further page reads, and serves requests until all writable pages are written back and dropped.
- **Test.** `test_a_stopped_mount_commits_the_stores_to_mappings`.
