# SQLite and LMDB lose commits after a crash of their mount (L121, open)

- **Found by** a tester (a model), on real processes, shortly before release 0.5.2. Release 0.5.1 has it too.
- **Symptom.** A job commits rows 0 and 1 in WAL mode with `synchronous=FULL`, and stays connected. Its mount is killed and restarts, or is paused for 4 s while another mount reads the files.
  A new connection sees only row 0, and its commit overwrites row 1. No call fails. LMDB lost a key in the same way.
- **Cause.** Both keep an index of their commits in a mapped file that they never sync, and a shared lock on it says that the index is current. The mount loses the dirty pages, so the file goes back to an earlier, valid state.
  Only the old descriptors fail. Their lock stays, so the new connection trusts the index instead of rebuilding it.
- **No fix has been attempted.** The options, from reading:

| Option | Covers |
| --- | --- |
| End the locks of a file whose stores were lost, as lost locks | Connections on that mount. One on another mount has its own lock, and still trusts the index. |
| Fail each open and page read of that file, on all mounts, until the failed descriptors with locks are closed | All connections. The shard must store that state, and a paused mount cannot report it in time, so it must follow from the fence of a write lease. |
| [Refuse writable mappings by default](../read-only-mappings.md) | Default mounts, on which these programs then get `ENODEV` |

- **Test.** `test_a_commit_in_wal_mode_outlasts_a_crash_of_its_mount`, an expected failure.
