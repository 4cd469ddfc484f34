# A commit moved ctime forward and mtime backward

**Found by** the mount tester (a model).

**Symptom.** `st_ctime` changed without a call, so `git rebase` saw local changes. With two writers, the final `st_mtime` was that of the
earlier write, so `rsync` skipped the file.

**Cause.** A commit stamped its own time as the change time, and set the modification time unconditionally.

**Fix.** A commit carries both times of its last write, and the shard and the client apply them with one function. The inode records the
change time of its latest write, which orders the commits. The maximum of both modification times would be wrong after `utimes` to the
future, and would hide a write by a host with a slow clock.

**Cost.** One field in `Commit` and one in the inode.

**Tests.** `FileTimeTest`.
