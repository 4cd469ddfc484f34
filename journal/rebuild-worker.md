# The rebuild worker

## Problem

A rebuild should take at most 1.2x its limit, 9 x lost bytes / the survivors' spare bandwidth. That needs every source
drive's queue to be non-empty from start to end, with bounded memory, also when one source is slow. Each stripe is a
fork-join over 8 of 9 sources, so one long queue holds the memory of many stripes and lets the other drives idle.

## Design

- **Control runs ahead of data.** Up to 64 to 192 tasks run on a worker, by class. Their seals and inventories are batched
  per server, with one call in flight. Digests per stripe class come first. If they agree, nothing is listed; otherwise
  one holder is listed for each distinct digest, and each destination for itself.
- **One window per traffic class**: half a second of the server's bandwidth, at least 4 stripes, at most 64 MiB per drive
  and 512 MiB. The bandwidth is the lower of the drives' and the network's. A window that follows measured response
  times has since replaced this rule: see [rebuild-speed.md](rebuild-speed.md).
- **Source choice**: the 8 shortest estimated waits. The estimate is the larger of the drive's last reported queue delay,
  which fades, and the age of our oldest read there, plus our own pending bytes. The manager's spare counts 1.2x.
- **Task choice**: the next stripe comes from whichever of the 8 oldest tasks has the shortest mean wait at its sources.
- **Hedge**: one more source is read when no read of the stripe has ended for 2 s and for twice as long as the others took.

## Measurements

All are simulated time on throttled simulated drives, so they show scheduling and contain no CPU or TCP cost. Each figure
is one deterministic run.

    build/release/bin/simulation_storage_test --gtest_filter='RebuildSpeed*' --gtest_also_run_disabled_tests
    build/release/bin/simulation_system_test --gtest_filter='RebuildLimit*'

### The worker alone

24 servers with one 8 MiB/s drive, 115 MiB lost in pieces of 128 KiB, and a greedy plan made by the test. The plan does
not know about the slow source, but never makes it a destination. Each row changes only what it names.

| variant | no readers | readers at 50% | readers at 20%, one survivor 10x slower |
| --- | --- | --- | --- |
| **final**, seed 1 | 1.043 | 1.103 | 1.065 |
| final, seeds 2 and 3 | 1.041, 1.044 | 1.126, 1.150 | 1.099, 1.050 |
| the manager's 8 sources, unless one fails or is hedged | 1.046 | 1.179 | 2.232 |
| oldest task first | 1.051 | 1.169 | 1.101 |
| no hedge | 1.043 | 1.103 | 1.306 |
| none of the three | 1.053 | 1.359 | 8.010 |
| window of 1 s | 1.045 | 1.123 | 1.060 |
| window of 2 s | 1.052 | 1.164 | 1.466 |

At full size (50 MiB/s, 2 GiB lost in pieces of 1 MiB; about 25 GiB of memory), the ratio is 1.044 with readers at 20%,
1.049 at 50%, and 1.056 with readers at 20% and the slow survivor.

`IsNearTheLimitWithOneSlowSurvivor` has little margin below its limit of 1.2. One more superblock read at each drive's opening, long before the rebuild, moved its ratio from 1.123 to 1.214.
Seeds 2 to 5 gave 1.102 to 1.153 on that code. By reading, the choice of sources ignores the time that an idle slow drive needs for the new read. Adding that time gained nothing, and was not kept:
seeds 1 to 8 gave 1.111 to 1.197 (mean 1.148) with it, and 1.087 to 1.216 (mean 1.140) without.

### With the real manager, shards and client

24 servers, pieces of 128 KiB, no readers, from the server's OUT state to a healthy status, polled every 100 ms.

| bottleneck | lost | ratio |
| --- | --- | --- |
| one drive of 4 MiB/s | 53 MiB | 1.083 |
| three drives of 4 MiB/s, seeds 1 to 3 | 160 MiB | 1.123, 1.104, 1.141 |
| three drives of 1 MiB/s, seeds 1 to 3 | 53 MiB | 1.238, 1.218, 1.276 |
| network of 4 MiB/s (limit: 8 x lost bytes) | 53 MiB | 1.196 |

The third row misses the goal. It has about 6 rebuilt pieces per drive: the busiest drive carries 1.11 to 1.13 of the
mean, and drive traffic is 1.03 to 1.05 of 9 x the lost bytes. Raising the minimum window from 4 stripes to 6, 9 or 12 did
not help (1.22 to 1.56). The committed test is the second row.

## Wrong guesses

- **A larger window is safer.** The first version had 1 s of bandwidth and at least 16 MiB, which was 2 s on the test's
  drives, and reached 1.416 with the slow survivor. Sources are chosen when a stripe starts, so a window is also the time
  for which a bad choice stays in force, and the last window is the tail.
- **Only the drives size the window.** With unthrottled drives behind a 4 MiB/s network, the window held the whole
  rebuild and the ratio was 2.131. Taking the lower bandwidth gave 1.196. Reporting the network's queue delay to the
  worker changed nothing in that run; it is kept for readers.
- **A source should decline reads when its queue is long** (commit 8fee320). A cancelled read stays in the source's queue,
  so this seemed the only way to prevent a backlog on a slow drive. Over four seeds with the slow survivor it gave 1.067 to
  1.127, against 1.050 to 1.099 without. With 32 KiB pieces on 1.6 MiB/s drives it gave 1.167 to 1.193, against 1.197 to
  1.209. That does not pay for a protocol feature, so it was removed.
- **A copy needs memory for one piece.** If its source dies, every copy in the window turns into a decode at once. A copy
  now reserves as much as a decode. This came from reading the code, not from a failure.

## Races

| race | rule |
| --- | --- |
| write and seal | The check of the seal and the admission of a write have no suspension between them. The inventory waits for the writes admitted before it. Without that wait, `EveryStripeThatCanCommitReachesTheDestination` fails. |
| rollback loses a seal | No write is admitted until the map is as new as the first heartbeat reply, and a group with a task refuses writes by the map alone. For the same reason, seals of past versions can be dropped. |
| cleanup and a new task on the same drive | An inventory requires that the drive's own map shows the assignment, and waits for earlier deletions. The cleanup checks the map as it admits the deletion. |
| cancelled write | Mutations run to their end inside the drive, so the usage and the digests stay exact. |
| destination restarts on an old disk | Its incarnation must be the same in the first and in the final inventory. |
| deletion and rebuild | A rebuilt slot is checked for garbage after its task has ended, not during it. |
| incomplete stripe and commit | Its id range is closed first. If it is referenced and some source did not answer, the task fails instead of counting it as unavailable. |
| repair with a caller's layout | Sources compare the layout with the stored one. Otherwise a shorter `piece_size` would verify and store a truncated piece. |

## Known limits

- Repair and rebuild use whole pieces. A stripe with three damaged pieces counts as unavailable even if the damaged blocks
  are at different offsets.
- The scrub's position is not stored. After a restart it begins at a random slot.
