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

## Open

**`link` can fail although it took effect (16549).** Across shards, `MetadataClient::link` fetches the attributes
afterwards, and returns `ESTALE` if the file has been unlinked meanwhile. The reply now carries them, and they are the
result whenever that fetch fails.

**Torn blocks.** In the five cases on `6751b58`, a write took over 5 s because of an outage, a slow drive or a pause. They
appear to be cut `O_SYNC` writes whose hold ended, after 5 s or by fencing, with the first part durable. That was not
proved, and 4397 was not examined.

**Failed operations and latencies** were not diagnosed. In all three failures a shard did not answer within 25 s, twice
through a relay. The latencies are from 2.5 to 23 s.

**Corrupt pieces on `fa21f8c` (2598)** appeared after a server with corrupt blocks was rolled back. The snapshot may have
restored the damage. It did not recur.

**The namespace checker** tries every subset of the operations of crashed clients, and reaches its step limit. A temporary
variant that tried only those which touch the next query found a valid order for 27 of the 28 seeds, so those are false
alarms. Seed 1719 stays undecided. Pruning by directory alone decided none of 15. The checker is unchanged, because the
variant relied on the workload's file names.
