# A manager whose cost does not follow the traffic

## Problem

Slot usage rode on heartbeats. The leader saturated near 150,000 slots a second, where the target changes 670,000, and late heartbeats
then caused elections and false `down` states. Two rules that began at 32 servers hid that.

## Options

| Option | Result |
| --- | --- |
| Report a slot once it has changed by an eighth | Not built. A first fill and small files change every slot by more, so the cost still follows the traffic. |
| Heartbeat replies grant each server a budget | Not built. Equal shares need 38 s for one restarted server's 24,000 slots, and shares by backlog overshoot when all ask at once. |
| **The reply to a report says when to send the next** | In use. One virtual time per budget gives a fair share and uses all of it. |
| Watch the slots of groups with a loss, and send those first | In use. The status is exact 1.2 to 1.7 s after `down`, at a polling interval of 1 s. |
| Results share an epoch | In use: 92 to 138 epochs for about 23,000 tasks. The interval grows with the servers, and the last results do not wait. |
| Move unstarted tasks at 85% of the mean progress, not 75% | In use. A simulated limit ratio is 1.28 without moves, 1.20 at 75% and 1.16 at 85%. Other seeds gave 1.06 at 75%. |
| Never restart a started task | Not built. A destination at 1% of its speed would hold its tasks for an hour. Below an eighth of the mean rate counts as stalled. |

The changes were not measured one by one, and the benchmark cannot run against the earlier protocol.

## What failed

- Heartbeats first shared their confirmation of leadership through a semaphore. It admits one waiter per turn of the executor, and
  while the leader built its table, a turn held a batch of planning and hundreds of map deltas. Replies took over a second, hundreds of
  live servers went `down`, and the leader changed every 20 s. Waiters now share one future, planning gets half of the thread, and
  large deltas go out one per turn. With the three together, the table is built without a false `down`.
- Failed results first committed at once. Failing tasks then made about 100 epochs a second.
- Every waiting status call assessed a batch of groups. After a failover that was over half of the leader's profile.
- A result that waited for its epoch could be refused because the lost member had returned, and was still counted as rebuilt.
- At a load average above 100, the modelled servers' threads starve, and the benchmark measures nothing. The manager did not
  recover in that run either: with dozens of servers flapping, it changed leaders and answered no status for 30 s.

## Result

Three runs on an idle machine had no election and no false `down`. Two of them reached the script's time limit while the benchmark
shut down, so their counts are from the servers' logs. The leader's process takes 0.49 to 0.54 cores while healthy and 0.66 to 0.70 in
a rebuild, which misses the goal of 0.5. That state was not profiled. The clients' 4,000 calls a second, each on its own connection, are
the first suspect; statistics and credit could share one call.

## The projection

`dcfs simulate` charges each source byte on its server and on the worker, and each rebuilt byte on its destination. The measured
16.6 CPU-s per GB with Clay (4.5 GB fetched) and 23.0 with Reed-Solomon (8 GB) give 1.83 per fetched GB and 8.4 per rebuilt GB. The second
figure includes the fixed costs of a small rebuild, so it is pessimistic. One server takes 33 hours with one piece thread, 301 s with 32
and 179 s with 64, where a free processor gave 148 s.
