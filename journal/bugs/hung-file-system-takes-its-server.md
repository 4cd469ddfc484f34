# A drive file on a hung file system takes its server down

- **Found by** a tester of an earlier round (a model), by reading. The mount's developer (a model) reproduced it.
- **Symptom.** A server had one drive file on a FUSE mount, whose process was paused. Within 4 s the server and its other drive were `down`, and they stayed so for the 12 s that were watched.
- **Cause** (by reading). Transfers go through io_uring, but the `stat` of `check_identity` runs on the data thread, and so do `open`, `ftruncate` and `fsync` of a reopened drive. A heartbeat needs every data thread.
  Block devices need no `stat` by name, and a frozen local file system answers it.
- **Fix.** A server refuses to start with a drive file on a FUSE or network file system. Failing only that drive would not help, because a failed drive is reopened on the data thread.
  The alternative, not built, runs each of those calls on a thread that may block for good, for a setup that no deployment needs. The tests of hanging drives freeze ext4, and are unchanged.
- **Test.** `test_a_server_refuses_a_drive_file_on_fuse`.
