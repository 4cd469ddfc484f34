# A hung drive took its server down

**Found by** the core tester (a model). One drive hung and was failed. The server was then restarted, but the old process never ended
and kept its ports, so the healthy drives and the replicas stayed down.

An earlier form, in which a hung drive got its neighbours failed, is in [drive-isolation.md](../drive-isolation.md), and
`DriveIsolationTest` guards it.

**Cause.** The kernel does not end a thread while one of its io_uring workers is blocked. The server joined its data threads
before it closed the control port and unlocked its directory. A new process would also have refused the drive, which is still claimed.

**Fix.** The server releases both ports and the directory before it joins a thread. A registered server that finds another of its
drives starts with the busy one failed, and opens it once it is released.

**Open.** After `SIGKILL` no code runs, and the stuck thread keeps the descriptor table. Only submitting drive I/O from another process,
or from threads with a table of their own, would avoid that. The data threads share their sockets, so that was not built.

Three other designs were examined, and none was built:

| Design | Obstacle |
| --- | --- |
| A watcher process releases the ports and the directory's lock | RocksDB's locks belong to the descriptor table. And the watcher cannot tell whether a thread still has a write to the Raft stores in flight. |
| The rings poll for submissions, in threads with their own table | It costs a polling thread for each ring, and every drive must be a registered file. |
| The control thread calls `unshare(CLONE_FILES)` before it opens the stores | The kernel would release the locks exactly when that is safe. But the data port stays, and every descriptor that crosses threads would name another file. |

**Tests.** `test_a_server_restarts_while_one_of_its_drives_hangs`, and for the open part `test_a_killed_server_restarts_while_one_of_its_drives_hangs`.
