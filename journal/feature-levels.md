# Feature levels and rolling upgrades

**Problem.** Every release needed all clients and servers stopped. Reading 0.2.2 showed why mixing releases was unsafe: a shard ignores an unknown operation or field
of a command, and so diverges silently. Several known bugs also could not be fixed without changing what a command does.

**Decision.** One number in the map says which formats the cluster may use. The operator raises it after all servers run the new release.

| Option | Verdict |
| --- | --- |
| A flag for each feature | Every combination would need tests. |
| Raise the level when the last server is upgraded | It leaves no time for a rollback. |
| A new table or field of the map | 0.2.2 drops those. It stores and relays an unknown setting, so the level is a setting. |
| A function that lists each command's level | It misses nested fields of clients' requests. An option on the field, read by reflection, covers them. |
| After a restore, take the level from the shards | They can all come from the same old backup. The drives survive every restore, so superblocks store the level. |

**Details that were not obvious.**

- A 0.2.2 leader logs the unknown fields of a newer client's request. A new replica would apply them, and an old one would not. So a replica clears the fields above the entry's level.
- A process learns the level from its map, which can lag or be empty. Only writers check the level, and readers accept everything.

**What failed.** A tester (a model) found these in the first version.

- Closing an outdated client's session at its next renewal freed its leases while it still used them. A mapping then read stale data, and buffered writes were lost.
  The shard now recalls the write leases, refuses new ones, stops renewing, and closes the session after its expiry.
- A restore by the 0.2.2 program lowered the level, because only the new program read it from the drives. A drive now refuses a survey by a program below its level.
- `init` chose level 3 although some servers ran 0.2.2, and their replicas stopped.
- A rolling restart waited for full redundancy before it reached the server that was down.

**Recorded logs.** A generator of commands needs a build against each old release, and covers only what its author thought of. Instead, the release's own program runs a workload,
and the test keeps one server's Raft stores. They have both the log and the resulting state, so a mismatch names its key.

**Not measured.** The duration of a rolling restart on many machines.
