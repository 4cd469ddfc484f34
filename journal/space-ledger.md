# One ledger for space

## Problem

Space had three separate rules, and each had a bug.

- Credit followed the mean fill, so [uneven drives lost accepted writes](bugs/uneven-fill-loses-accepted-writes.md) after two losses.
- Copies took no credit, so [restriping could use up the reserve](bugs/restriping-enlarges-sparse-file.md).
- A blocked write waited if one of six kinds of event was recent, whatever its size. A server that returned without garbage delayed `ENOSPC` by 15 s.

## Design

`SpaceAllocator` derives three sizes from the servers' reports: the budget's free bytes, the free bytes of the survivors of the reserved losses, and those of all drives.
`SpaceLedger` sets all reservations against them. Shards declare their copies in the clients' call, so the ledger needs no replicated state.
The new fields are only advice that 0.2.2 ignores, and each side has a fallback for their absence, so they need no feature level.

A refusal needs a measurement of every drive from after the write began, and from after the reclaimable bytes last covered it. A server sends one heartbeat at a time, so the
arrival of one bounds the age of the next, without synchronized clocks.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Uneven fill | Cap the fill of the fullest drives | Not built: it refuses writes that already have credit. |
| | Also subtract the lost domains' pieces from the survivors' space | Not built: with the reserve spent, each restart of a server would give `ENOSPC`. Instead, a rebuild prefers drives with unreserved space. |
| | Show the survivors' space in `df` | Not built: it follows the fullest drive, so `df` would fluctuate. It shows only under 2%. |
| | **Bound the outstanding credit by the survivors' space** | In use. They count up to 95%, against the budget's 93%, so an even cluster keeps its capacity. |
| Dead bytes | A counter in each shard | Not built: a format change, and a migration for existing stripes. |
| | **Measure the queues while a write waits** | In use. It reads at most 2,048 records for the queues and for the orphans. More count as covering any write. |
| Unlinked files | Count those that no session has open | Not built: the lists lag by a renewal, so a write after a `close` would be refused. All count, for 4 s. |
| Copies | The clients' limit for all their bytes | Not built: a full cluster could not compact. |
| | **Growth against the budget, and the rest against the drives** | In use. Small copies share a grant of 1 MiB, to save calls. |

## What went wrong

- I expected that charging copies would stop restriping from filling the drives. `SmallSurvivorTest` then stayed `degraded`. Copies avoided slow drives as clients do, by narrowing:
  47 and 49 of 448 MiB ended as 1+2 or 2+2 in 3+2 groups, in two seeds, and drives reached 97%. Copies now omit only silent or refusing members. Three seeds then had
  at most 1 MiB narrowed, with the large drives at 90%. The cost is that a slow drive in every group slows restriping.
- I guessed that pinned groups kept the rebalancer from relieving three full drives beside two empty ones. Unpinning them changed nothing. The rebalancer weighed each slot
  as the mean of its group, but a client that avoids servers leaves their slots empty. It now measures each slot while the fill limits the credit.
- Bytes that were stored in the last second first counted against a waiting write, although heartbeats may already include them. A write was then refused 0.3 s after the moves that it had waited for.

## Sweep

With the fault "full cluster", on six servers and seeds 71001 to 71100, before the last three corrections above: 97 passed. Seeds 71001 and 71055 gave `ENOSPC` after the cluster was emptied.
Both had a crashed client and took over 5 minutes to free their space, as in [a crashed client and a failover](bugs/failover-keeps-deleted-files.md). That cause is inferred, not traced.
Seed 71042 had late calls after a power loss.

## Limits

Granted credit is not revoked. A client that cannot reach more than two domains, counting those that are down, can fill the others. [Its writes then wait](bugs/unwritable-cluster-fences-writer.md).
