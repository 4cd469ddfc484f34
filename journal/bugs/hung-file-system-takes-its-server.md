# A drive file on a hung file system takes its server down (open)

- **Found by** a tester of an earlier round (a model), by reading. The mount's developer (a model) reproduced it.
- **Symptom.** A server had one drive file on a FUSE mount, whose process was paused. Within 4 s the server and its other drive were `down`, and they stayed so for the 12 s that were watched.
- **Cause** (by reading). Transfers go through io_uring, but the `stat` of `check_identity` runs on the data thread, and so do `open`, `ftruncate` and `fsync` of a reopened drive. A heartbeat needs every data thread.
  Block devices need no `stat` by name, and a frozen local file system answers it.
- **No fix was tried**, for lack of time. It needs each of those calls, and the `close`, on a thread that the drive may block for good, and so asynchronous `BlockDevice` and `DriveSource` calls.
- **Test.** `test_a_drive_file_on_a_hung_file_system_keeps_its_server_up`, an expected failure.
