# SQLite and LMDB lost commits after a crash of their mount (L121, narrowed)

- **Found by** a tester (a model), on real processes, shortly before release 0.5.2. Release 0.5.1 has it too.
- **Symptom.** A job commits rows 0 and 1 in WAL mode with `synchronous=FULL`, and stays connected. Its mount is killed and restarts, or is paused for 4 s while another mount reads the files.
  A new connection sees only row 0, and its commit overwrites row 1. No call fails. LMDB lost a key in the same way.
- **Cause.** Both keep an index of their commits in a mapped file that they never sync, and a shared lock on it says that the index is current. The mount loses the dirty pages, so the file goes back to an earlier, valid state.
  Only the old descriptors failed. Their lock stayed, so the new connection trusted the index instead of rebuilding it.
- **Fix.** If a session may have lost stores to a file on which it has a lock, the shard revokes the locks of all sessions on that file before anybody can read it (`metadata/leader/revocation`).

| Problem | Solution |
| --- | --- |
| A paused or dead mount cannot report its stores, and a new field in the log needs a feature level | The order of a lease for a mapping is a multiple of 2^20. A mount with a lock reads writable pages only under such a lease. |
| A restarted mount still has its lease | It reports the loss, and releases no lease or lock of the file until the shard has answered. The restart log has the pending report. |
| After `umount -f` the kernel writes nothing back, and the final commit succeeds (found by a tester, a model) | The mount reports each locked file that still has writable pages. |
| The other holders are alive | Their renewals wait until their sessions have expired, so the existing revocation applies, also to earlier clients. |
| A connection finds the old lock, and sets its own in a second call | The leader remembers the first answer, and fails the second call (`store_loss_table`). |

- **Cost.** The shard cannot tell whether the pages were dirty, so the locks also end if they were clean. Each mount with a lock on the file waits up to 3 s for that shard. The first fault in a locked file that the mount has written needs another grant.
- **Regressions,** found by a tester (a model). Each lock call visited all runs of writable pages, which took 37 ms with 65,536 runs. It now visits the gaps between the leases.
  The wait recurs for each file (E150): reading 8 files of a dead mount took 26 s instead of 3 s. Revoking the locks on all its files at once would end locks whose stores a paused mount still has.
- **Open: the index outlasts lost writes to another file** (the same tester). A partial checkpoint writes to the database without `fsync`, as does a commit to the log with `synchronous=NORMAL`, and both record that in the index.
  If the index is committed, as when another mount reads it, and those buffered writes are then lost, no store is lost and no lock ends. Connections skip the frames, and commits vanish without an error.
  Untried: commit all earlier writes of the mount before the stores to a locked file. Each recall of such a page would then wait for unrelated files and their shards.
- **Not covered.** Stores by a mount that has no lock on the file (L130), also if it has released it after a `close` that timed out. A fault during a punch on the same mount, until the next lock request.
  A failover after the revocation and before the second call of such a connection. An old holder can still use a page that a new connection on its mount has loaded ([L7](store-after-lost-lock.md)).
- **Rejected.** Writing the pages back at each unlock would keep SQLite's index, but LMDB makes no call after its stores.
- **Tests.** `tests/cluster/mount/test_lost_stores.py`, `LostStoreTest` and `LostStoreFailoverTest`. The expected failures are in `test_known_issues_lost_stores.py`.
  A random load of SQLite and LMDB on two mounts got 7 wrong answers in 7 faults on release 0.5.2, and none in 19 with the fix. It still got some with only the servers or only the mounts upgraded.
