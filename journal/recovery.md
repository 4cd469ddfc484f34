# Recovering lost Raft groups

Three lost replicas of the manager or of a shard stranded every piece on intact drives. It was worse than that: with all
stores gone, `dcfs init` would have founded an empty cluster, whose cleaners delete the pieces. It now refuses such drives.

The options below were weighed by reasoning, and only the chosen ones were built. The measurements are at the end.

## One mechanism for both commands

| Option | Verdict |
| --- | --- |
| Force a new membership into a survivor's log | Short, but it does nothing for a restore. The old majority can still commit at the same indexes and terms, and counters in the lost log suffix are reused. |
| Found one replica, and let the manager add the rest | The only copy is on one server while the survivors are deleted. |
| **Copy a rewritten state to five new replicas, then activate them** | `restore` and `recover-quorum` differ only in the source, and an interruption before the activation changes nothing. |

A survivor's stored state lags its log by up to a second, and those entries may be committed. Applying them on the survivor
would corrupt it if the command stopped and the old quorum returned, so they are applied to an overlay in memory.

## A consistent backup

Snapshots at different times can lose half of a two-phase commit: a participant is copied while prepared, and the
coordinator after it has forgotten the decision. Draining the transactions first fixes only that, and a checkpoint's
marker on one shard can still precede its data on another. Stopping proposals needs a barrier for those in flight. Pausing
the *application* of entries on every leader is one line in the driver, leaves replication running, and gives a true
instant, because nothing is visible before the leader applies it. A confirmation in the same term proves that no other leader served.

## Ids

The first idea was to put the generation into the high bits of the 48-bit stripe counter. That leaves 2^40 ids for each
generation, which 2,000 clients use in four days, at 16,384 ids each per 10 s. So counters skip ahead instead, from the
highest evidence. The drives alone are not enough evidence: a deleted stripe can still be in a client's cache, which is
keyed by stripe id. The margin of 2^38 is a bound by rate, not a proof. A proof needs shards to reserve ids in storage that
survives the loss of every store, which would put the drives on the path of each grant.

Terms and epochs have 62 bits, so they do carry the generation, which is the Unix time unless something shows a later one.

## An old group table

A running server's map is newer than any backup, but none is left after a power cut. The drives' indexes are keyed by group
and slot, and each piece records its group's width and parity, so the table can be derived from them. The rule is to prefer
the drive with most pieces, and to list every other possible holder as a former member. Ordinary tasks then merge the
inventories, and no new repair code was needed. A server that misses the restore is adopted in the same way by `fsck`,
before its slots could be cleaned.

A server that was added after the backup and is still absent at `fsck` is unknown to the manager. Garbage collection was turned on,
and the server deleted its pieces on its return. "No drive has a piece" does not prove a deletion, because three unknown servers can
hold a whole small stripe. Turning collection off again when such a server registers was not built. Instead, any unavailable file keeps it off
after a recovery of the manager. The price is that the operator must delete those files first, as the runbook already said.

## Shards of different ages

| Option | Verdict |
| --- | --- |
| Roll all shards back to the backup | Consistent, but it discards healthy shards, and does not help `recover-quorum`. |
| Edit only the recovered state to agree with the others | It has to invent inodes and directories, and has no answer for two recovered shards. |
| **Audit consistent snapshots, and repair through ordinary transactions** | The other shards keep serving. Each repair is a compare-and-swap, so races and retries are harmless. |

The recovered shard must stay closed until then: unlinking a stale name would drop the last link of a file that has moved.

## What the tests missed at first

Ten guards were switched off one at a time. Five of these faults passed the first tests:

| Guard switched off | Why the test passed | Now |
| --- | --- | --- |
| The pause of the leaders | All snapshots were taken within 20 ms | One leader gets its requests up to 300 ms late |
| Applying the survivor's log | The shard's last change was already stored | A write 10 ms before the crash |
| The query of the seeds at start | The old replicas were deleted before a sample saw them lead | No old replica may ever run |
| The polling by the manager's servers | A paused quorum has no leader, so it fetches the new map | A quorum that keeps running behind a partition |
| Counting decided transactions as finished | None was in flight during the audit | Renames between the other shards meanwhile; 1 of 6 seeds detects it |

A review then found that a server which is still opening its stores looked like a lost one. A restore now waits for it.

## Measurements

`measure-recovery.sh`, a million files in two shards, 12 servers on one shared 32-core machine, stores in memory:

| Files | Conditions | `backup` | `recover-quorum` | `restore` | `fsck` |
| --- | --- | --- | --- | --- | --- |
| Empty; 2.0 M keys, 101 MiB | High priority | 2.3, 2.4, 2.5 s | 12.4, 12.1, 12.1 s | 13.5, 13.3, 13.5 s | 0.1 s |
| 128 bytes; 4.0 M keys, 212 MiB | Normal priority, load average 40 to 360 | 4.3, 4.2, 4.6 s | 16.9, 156.8, 22.0 s | 18.3, 38.1, 23.8 s | 18.8 s |

The 156.8 s run coincided with the highest load. Its logs were not kept, so starvation is a guess. The backup used 35 MiB
at both sizes. It requests one page at a time from one group at a time, about 45 MiB/s, which projects to 75 minutes for
a billion files. Reading the groups in parallel would be the first step, and needs interleaved pages in the file.

An import that is abandoned keeps its store until the next recovery or replica of that group on the server deletes it.
