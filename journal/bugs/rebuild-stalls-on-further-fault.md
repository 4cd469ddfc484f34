# A rebuild stalled while a further fault lasted

**Found by** reading (by models). Each case was then reproduced in the simulation.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| A shard had no quorum: 8 groups kept their lost members | A task failed unless the shard said whether each incomplete stripe is garbage, as after an aborted write or a missed deletion | If it replaces an unreachable member, the manager accepts it. That member stays a former one, so tasks on every member repeat until the shard answers | `StalledRebuildTest.AShardWithoutAQuorumHoldsBackNoLostSlot` |
| The only possible destination could not reach two members: 7 groups were not rebuilt in 5 minutes, and two more losses made 4 of 40 files unreadable | The worker was always a destination | From the third failure on, the worker is a random reachable member or destination | `PartitionedWorkerTest` |

Counting the undecided stripes as unavailable was rejected, because the status would report a loss that nobody has seen.

**Cost.** One optional field in a task's result. The result also has a failure, so an earlier manager retries the task as before.
Each such task waits up to 30 s for the shard. A worker that is no destination sends the pieces over the network once more.

## Open: a source restarts faster than a piece can be read

Each restart of a member replaces the tasks of its groups, because the member may have an older disk. Stored pieces are kept, but reads in flight start again.
With 1 MiB pieces, 14 servers and a restart every 3 s:

| Drives | Without restarts | With them |
| --- | --- | --- |
| 2 MiB/s | 19 s | 22 s |
| 512 KiB/s | 48 s | 147 s |
| 256 KiB/s | 101 s | 21 groups were left after 300 s |

No fix was built. A task could ignore the restarts of a member that it does not trust, but the stored state cannot tell a member's second restart from its first.
Keeping a server that restarts often `down` would delay every quick restart's return. The expected failure is
`StalledRebuildTest.ASourceThatRestartsFasterThanAPieceIsReadHoldsBackNoLostSlot`.
