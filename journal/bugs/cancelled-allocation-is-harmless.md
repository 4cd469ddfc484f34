# A cancelled `fallocate` leaves no old page (not a bug)

- **Suspected by** the client tester (a model), by reading: the call releases the file's mutex before its outcome is known, so a page fault could cache the bytes of its hole.
- **Tried.** The shard's followers were paused, a process was killed while it punched a hole, and a mapping was read after its exit. In 9 of 9 runs the fault waited for the followers, and then showed the hole.
- **Why.** After a cancelled change, the session's cache is off until a retry is answered, and the shard queues the read of the extents behind the change. No test was added.
