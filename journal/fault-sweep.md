# A sweep of 20,000 fault seeds

## Problem

The [fault simulation](fault-simulation.md) had run 45 seeds on its final code, and large changes had followed. Someone
who wrote none of the system ran seeds 1 to 20,000 on three commits, each in about 5 minutes on 32 machines of 8 cores.

## Results

A seed can count under several kinds. The examples replay on `b1bf185`.

| Kind | `fa21f8c` | `6751b58` | `b1bf185`, after the fixes | Examples |
| --- | --- | --- | --- | --- |
| **Seeds that failed** | **157** | **174** | **103** | |
| A synced stripe is lost | 0 | 1 | 1 | 13243 |
| Corrupt pieces in a healthy cluster | 1 | 0 | 0 | |
| A torn block | 14 | 5 | 4 | 4397, 5209, 7164, 16267 |
| The namespace is not linearizable | 0 | 0 | 1 | 16549 |
| The manager aborts | 0 | 17 | 0 | |
| Two Raft voters in one rack | 2 | 2 | 0 | |
| The workers never stop | 11 | 16 | 0 | |
| An operation fails | 21 | 26 | 3 | 8677, 15146, 15525 |
| Redundancy does not return | 3 | 2 | 0 | |
| Space is not reclaimed | 10 | 6 | 0 | |
| A latency bound is exceeded | 68 | 82 | 66 | 497, 733, 2620 |
| The namespace checker gives up | 30 | 23 | 28 | 1719, 5745 |

Only the first three failures of a seed are printed, and one seed of the first sweep was not classified.
No run reported stale or corrupt bytes in a read. Seeds 1 to 200 pass on
`b1bf185`.

## Real processes

`dcfs bench faults` ran as root on 8 machines, with its default cluster in a tmpfs.

| Code | Seeds | Each | Operations | Faults | Violations |
| --- | --- | --- | --- | --- | --- |
| `754f9f6` with fixes 2 to 6 | 132 to 139 | 10 min | 4,733,713 | 1,022 | 0 |
| `b1bf185` | 232 to 239 | 6 min | 2,918,069 | 618 | 0 |

## Fixed

| | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 1 | The manager aborted | One update changed a group twice: it could move a straggler's task that it had just replaced | Skip groups that are in the update |
| 2 | `fsync` never returned | Two stripes skipped ids to start in a given slot, and took turns at the allocator's mutex, so each got only the other's ids | Take ids without the mutex |
| 3 | `EIO` after a power cut | A read waited 18 s for one dead connection, and never again asked the drives that had not yet been open | Ask them again after 500 ms |
| 4 | A live server stayed `out` | A delayed heartbeat of its dead predecessor made it the previous incarnation | Readmit it once the other is down |
| 5 | Healthy with two voters in one rack | A voter was replaced from its own rack while another was lost too | Count one voter per domain |
| 6 | Pieces never freed | The check for uncommitted pieces came after 25 s, while the write was still queued on a slow drive | Check again |
| 7 | A new client waited 6 to 10 s | It could draw dead seed servers repeatedly | Try them in turn |
| 8 | A stripe was lost | Swaps forgot the absent holders of a stripe that no inventory listed | See [unlisted-holders.md](unlisted-holders.md) |

The fixes were measured together. Fixes 1 to 7 got regression tests later, each of which fails with its fix reverted. The causes come from logs and from reading the
code. Another commit in between, `31a2b49`, also removed latency failures.

## Left by that sweep

`link` across shards could return `ESTALE` although it took effect (16549); the reply now carries the attributes. Cut `O_SYNC`
writes could be torn when their hold ended after 5 s. The rest is diagnosed below.

# The second sweep

## Stricter checks

- **Latency.** Each start or end of a fault used to add one limit. Now faults of servers add nothing, however many there are. The
  old rule remains only near an outage of a client or of the power, which the promise does not cover.
- **New faults:** drains of servers and drives with removal or cancellation, maintenance, network delay, packet loss and starved
  processes.

With both, and the limit applied once even near outages, 121 of 3,200 seeds failed. Each later sweep ran on 8 machines of 8
cores, at about 19 seeds a second, and was stopped when there was enough to diagnose.

| Code | Seeds | Failed |
| --- | --- | --- |
| With the slow leader's handover, and fixes 1 and 2 (the limit still once near outages) | 1,909 | 51 |
| 3 to 8 | 4,000 | 15 |
| 9 to 11 | 6,386 | 4 |
| Merged with other changes | 6,035 | 6 |
| 12 to 15 | 7,190 | 6 |
| 16 and 17 | 7,119 | 3 |
| 18 to 20 | 4,355 | 3 |
| 21 to 23 | 9,401 | 3 |
| 24 | 12,673 | 1 |

The fixes were measured in these groups, not one by one.

## Slow leaders

A leader with a round trip of up to 800 ms keeps its quorum, and every operation on its shard takes several round trips.
[raft.md](../docs/design/raft.md#slow-replicas) has the rule.

| Option | Verdict |
| --- | --- |
| Followers campaign when heartbeats are late | Not built: a constant delay leaves the intervals between heartbeats unchanged. |
| The manager moves slow leaders | Not built: its own leader may be the slow one. |
| The leader measures its quorum and hands over | Chosen. Backoff after two handovers leaves at most four in 5 minutes if all replicas are slow. |

On real processes, two leaders that were stopped for 250 ms of every 270 were still leading after 20 s without the rule. With it,
the whole test takes 5 s.

**A limit that remains.** A leader whose quorum answers within 100 ms is kept. The first model of a starved process ran one turn
of the event loop per interval, so that one request took many intervals. At about 20 ms, 2 of 4,000 seeds then took 6.1 and 6.6 s
on a contended file. A threshold that low would move every busy leader. The model now runs until the process is idle, as a
scheduler would, so an event loop that is overloaded to that degree is not simulated.

## Fixed

| | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 1 | `EIO` from `rename` (8677, 15146) | By the logs, a shard's leader was cut off from all replicas of another shard | Relay through any server |
| 2 | `EIO` (15525), and in a scenario lost buffered writes | Probation left three writable servers, and a client could not reach one | Probation needs five other domains |
| 3 | The same | Rebuilds left every group on the same three servers | Keep a group that avoids each pair |
| 4 | Reads of 3 s, syncs of 5 s | The map's source was silent, and so was the next one | Ask a second server after a failure |
| 5 | Syncs of up to 16 s (733, 2620) | Outdated marks of slow drives left no group, or no room for a new mark | Drop the oldest mark |
| 6 | Syncs of 6 s | Retries for a stale version doubled the wait for a silent drive | Count only timeouts |
| 7 | Contended files took 6 to 10 s | Every handover of a lease waited up to 750 ms for a slow drive | Small stripes wait 250 ms, and avoid it after 80 |
| 8 | A drain never ended | Its only destination was on probation | Use it |
| 9 | The same | Groups were wider than the remaining cluster, and had a lost member | Close and retire them |
| 10 | A read of 18 s | The stripe was deleted, and the last server to say so was silent | Count silent servers |
| 11 | A new client waited 5.9 s | Several silent seeds | Skip four quickly |
| 12 | `EIO`, stripes unavailable | Servers that were cut off from the manager's leader searched for it through themselves, and went `out` | Try other relays after 300 ms |
| 13 | A cancelled drain began again | A delayed copy of the request | Requests carry the map epoch |
| 14 | Reads of closed files took 2.8 s (497) | They waited behind a transaction that waited for a dead client | Reads of extents pass transactions |
| 15 | 5.5 s after a client's crash | The manager moved the leader, and the wait for the lease began again | Postpone the move, and (found last) the leader's removal |
| 16 | No leader for 20 s after a power cut | The only replica with the newest entry was slow. It vetoed the others, and they ended its elections | They defer to it |
| 17 | Syncs of 10 s | One slow piece raised the time after which another was late | Compare with the first `k` pieces |
| 18 | A drain never ended | An empty group with a lost member never released its unlisted holders | Release them |
| 19 | A read of 3 s | A slow drive's replies raised the time before reconstruction | At most 1.5 s |
| 20 | **A torn read** | The hold on a cut block timed out while the extents were awaited | Take it again |
| 21 | A `rename` of 5.8 s | No wake-up when only an expired holder and the caller were left | Wake on the awaited holder |
| 22 | 6 s on a contended file | A slow rack was discovered drive by drive | Mark the domain |
| 23 | A read of 16 s | As 10, but during the deletion | Retry |
| 24 | **`fsync` succeeded for a lost write** | Another handle overwrote it in the buffer, and only that write's first stripe was committed before fencing | The buffer keeps the older sequence number |

`latency_bound_test.cpp`, `slow_leader_test.cpp` and `operations_test.cpp` have most of the scenarios. Those for all but 6 and 11,
which have none of their own, were seen to fail on the code from before fix 1. Five of them first passed there, and were rewritten.

## The namespace checker

An operation with an unknown outcome is now tried first only just before one that it may interact with, judged by entries and
inodes. A listing considers only its first difference. Any order that this finds is valid, and the unrestricted search still runs
before a violation is reported. A state that was reached with a subset of the assumed operations is not visited again.

That decided seed 5745 but not 1719, where several renames of crashed clients had taken effect and been overwritten, which only the
last listing showed. Backtracking only to operations on the entries that differed did not decide it, with or without remembering
earlier assumptions. Trying such renames as early as possible does. The other 26 seeds were not recorded, and were not rerun. One
seed of the second sweep reached the limit.

## Mistakes in the simulation

| Mistake | Correction |
| --- | --- |
| A rollback could restore corrupt blocks without counting as silent damage (2598 above) | It counts until `fsck` is clean |
| A slow server stopped counting while a sync or retransmission was still delayed | It counts until they end |
| A server was corrupted before its first registration, and rightly refused to start | Only known servers are corrupted |
| After a power cut, groups wait for a lost server until it is removed by force | The operator does that if a drain takes 90 s |
| Two scenarios depended on the group table and on the phase of restriping | They locate a stripe, and wait for a state |

These corrections and the changes to the two checkers were reviewed by a non-author, and accepted. The early trial of renames came
later, and was not reviewed.

## Results of the last sweeps

| Code | Seeds | Failed |
| --- | --- | --- |
| `3af5a2f` | 1 to 20,000 | 5 |
| `43c03ba` | 1 to 2,000 | 0 |
| `43c03ba` | 9,542 of those from 2,001 to 20,000 | 2 |

The goal of no failure in 20,000 seeds was missed. No run lost data or returned wrong data.

| Code | Seed | Failure | Cause | State |
| --- | --- | --- | --- | --- |
| `3af5a2f` | 5029, 13747 | Reads of 8 and 12 s, and `EIO` | Fix 12 was incomplete: a replica that was cut off too reported no leader, which kept the search on its first relay. Healthy servers went `out`, and swaps left stripes unavailable. | Fixed in `d1770fc`. Why the repair then took over 10 s was not examined. |
| `3af5a2f` | 5709 | A read of 3.0 s | A leader with 26% loss handed over while another replica was cut off, and the next leader took 2.3 s. | Open |
| `3af5a2f` | 14571 | A new client's first operation took 6.5 s | Nine of its configured servers were dead, and it tries them in turn. | Open |
| `3af5a2f` | 16919 | The namespace search reached its limit | It stops at a listing that depends on exchanges by crashed clients 25 s earlier. | Undecided, with the newer search too |
| `43c03ba` | 7227 | `fsync` took 6.4 s | Two of five racks were cut off, with drives of 7 MiB/s under an urgent rebuild. Small stripes were abandoned after 250 ms at a busy drive, probably with nowhere else to go. | Open |
| `43c03ba` | 2274 | A read took 2.9 s, counted from 5 s after a power cut | Not diagnosed. A rack was rolled back during the cut. | Open |

The open seeds are diagnosed in [overload-simulation.md](overload-simulation.md).
