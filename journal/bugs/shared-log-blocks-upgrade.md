# A log that two mounts appended to blocked an upgrade (E97)

- **Found by** the history tester (a model).
- **Symptom.** With three appenders on each of two mounts, `dcfs mount --upgrade` timed out after 10 s in 6 of 7 attempts.
- **Cause.** To forget old append offsets, the mount takes the inode's lock from a thread of its own. An appender held that lock while the gate deferred its request, and each remote append started another such wait.
- **Fix.** An upgrade suspends that pruning, and requests pass the gate while the mount waits for the lock of their inode.
- **Cost.** Until the upgrade ends, more asynchronous writes can count as ambiguous.
- **Test.** `test_a_log_that_two_mounts_append_to_blocks_no_upgrade`.
