# SQLite and LMDB lost commits after a crash of their mount (L121)

Release 0.6.0 has [replaced the wait below, and fixed L121, L153 and E150](../release-order.md).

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
  Any mapping of an `O_RDWR` descriptor counts, because `mprotect` can make it writable without a request (E151). So the death of a reader with SQLite's `mmap_size` raises `SIGBUS` in other connections, also with a rollback journal.
- **The index outlasted lost writes to the database** (the same tester). A partial checkpoint writes to it without `fsync`, and records that in the index. If those writes were lost and no store was, connections skipped the frames.
  Now a write-back to a locked file waits for the writes to the other files on which an owner of its record locks has one too. A loss of such writes counts as lost stores. The wait ends once a renewal is overdue, so a second fault just after a partition or failover can still break that order.
- **That wait had four regressions,** found by another tester (a model). On a slow link the shard saw no progress for the mapped file, and revoked its lease: the wait now pins it (`test_a_store_that_waits_for_a_slow_link_is_kept`).
  It lasted until the session's expiry, and so delayed the early invalidation of a cut-off mount's pages (`WritesToAnotherLockedFileDelayNoInvalidationBeforeTheExpiry`). Ending it at the estimated start of the invalidation failed, probably because the estimate falls as pages are dropped. On real processes under load, old bytes now outlasted the other mount's `fsync` in 1 of 3 runs, by 0.02 s, as they do without the wait (L10).
  The other two are open (L153): an outage of the other file's shard outlasts the recall, or delays `msync`. The wait stays, because they need a lost quorum and give an error, whereas one crash lost synced commits silently.
- **Open: it outlasts lost writes to the log,** on which SQLite has no lock. With `synchronous=NORMAL` they are buffered when the index is committed. Later commits, synced ones too, then follow a gap in the log, and vanish at its recovery.
  Untried: commit all earlier writes of the mount before the stores. Each recall of such a page would wait for unrelated files and their shards.
- **Not covered.** Stores by a mount that has no lock on the file (L130), also if it has released it after a `close` that timed out. A fault during a punch on the same mount, until the next lock request.
  A failover after the revocation and before the second call of such a connection. An old holder can still use a page that a new connection on its mount has loaded ([L7](store-after-lost-lock.md)).
- **Rejected.** Writing the pages back at each unlock would keep SQLite's index, but LMDB makes no call after its stores.
- **Tests.** `tests/cluster/mount/test_lost_stores.py`, `LostStoreTest` and `LostStoreFailoverTest`. The expected failures are in `test_known_issues_lost_stores.py`.
  A random load of SQLite and LMDB on two mounts got 7 wrong answers in 7 faults on release 0.5.2, and none in 19 with the fix. It still got some with only the servers or only the mounts upgraded.
