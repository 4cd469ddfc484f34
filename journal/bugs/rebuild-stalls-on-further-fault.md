# A rebuild stalled while a further fault lasted

**Found by** reading (by models). Each case was then reproduced in the simulation.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| A shard had no quorum: 8 groups kept their lost members | A task failed unless the shard said whether each incomplete stripe is garbage, as after an aborted write or a missed deletion | If it replaces an unreachable member, the manager accepts it. That member stays a former one, so tasks on every member repeat until the shard answers | `StalledRebuildTest.AShardWithoutAQuorumHoldsBackNoLostSlot` |
| The only possible destination could not reach two members: 7 groups were not rebuilt in 5 minutes, and two more losses made 4 of 40 files unreadable | The worker was always a destination | From the third failure on, the worker is a random reachable member or destination | `PartitionedWorkerTest` |

Counting the undecided stripes as unavailable was rejected, because the status would report a loss that nobody has seen.

**Cost.** One optional field in a task's result. The result also has a failure, so an earlier manager retries the task as before.
Each such task waits up to 30 s for the shard. A worker that is no destination sends the pieces over the network once more.

## A source restarts faster than a piece can be read

Each restart of a member replaced the tasks of its groups, because the member may have an older disk. Stored pieces were kept, but reads in flight started again.
With 1 MiB pieces, 14 servers and a restart every 3 s:

| Drives | Without restarts | With them |
| --- | --- | --- |
| 2 MiB/s | 19 s | 22 s |
| 512 KiB/s | 48 s | 147 s |
| 256 KiB/s | 101 s | 21 groups were left after 300 s |

Keeping a server that restarts often `down` would delay every quick restart's return. Storing each task's trusted members would change the format, and is not needed:
a member that is reconciled at the end of a task was so throughout. The stall had three causes.

| The restarting server was | Fix |
| --- | --- |
| A source | The task continues while all but `parity_count` members are reconciled and reachable. Its result counts if it listed that many of them, and completed every stripe. Groups with former members, unlisted holders or incomplete stripes keep the earlier rule. |
| A destination of the same task, to be reconciled | Its reconciliation follows the replacement. A member with an old disk therefore costs a second pass over the sources. |
| The lost slot's destination | Its restarts count as failures, so the third selects another drive. |

The rebuild at 256 KiB/s now takes 111 s, or 108 s if each restart takes 3 s, which also stalled before. The tests are `RestartingSourceTest` and
`ASourceThatReturnsWithAnOldDiskDuringARebuildLeavesNoPieceMissing`.

## The only destination, or a third impaired member, keeps restarting (U17)

Each such restart must replace the task, because the server may have an older disk. That cancelled the reads and writes in flight, so with seven servers, two losses,
drives of 256 KiB/s and a restart every 3 s, the rebuild did not end.

From the second interruption in a row, a worker lets the transfers of a group continue for 10 s, and the next task resumes them. The manager keeps a worker that has not restarted itself.
No rule of a task's validity changed: stripes are immutable, and each task still takes its own inventories. Keeping only the reads was not enough, because the writes were as slow.

**Cost.** Up to one window of transfers can be wasted when such a group's task moves to another worker.
The test is `ARebuildEndsAlthoughADestinationOfEveryTaskKeepsRestarting`.
