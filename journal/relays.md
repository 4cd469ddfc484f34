# Clients renew through relays

## Problem

A session cost its leader 135 µs a second, so 5,500 saturated the root shard, and the target has 20,000. After a failover each client searched all five replicas and made a new handshake.

## Options

| Option | Numbers | Verdict |
| --- | --- | --- |
| A host agent with one session | A prototype of only its UNIX socket, in three runs: 8 to 11 µs for a small call, and 0.18 to 0.23 ms of CPU for a MiB, at about 5 GB/s for one thread. The 2,000 remaining sessions were measured earlier at 0.43 cores of a leader. | Rejected. It misses 0.3 cores by itself, it needs a daemon on hosts without a mount, and its crash or pause costs all processes of a host their leases. |
| Relays | A leader's cost for a batched renewal is about 4 µs, against 68 µs for a call. The relay pays about 40 to 90 µs, which is spread over all servers. | Chosen. The prototype became the product, and changes no lease rule and no log entry. |
| Idle clients stop renewing | Not built | It does nothing for workers that stream under a cached lease. |
| Clients align their renewals with the relay's batches | Not built | It would allow longer batches, but sends the relay bursts. |

Small clusters keep direct calls, which have one hop less and one server less to fail.

## Steps

All runs are single ones on a busy machine, with 24 servers. The old version did not run beside them. [network.md](../docs/design/network.md#relays) has the final figures.

- **Scans.** With relays and 8,000 sessions, the periodic visits of all sessions took over a fifth of the busiest thread, in cache misses. They now compare one contiguous array of times, and visit only late or recalled sessions.
- **Openings** searched all sessions for a repeated request, which is quadratic. They use an index. That gain was not measured alone.
- **A wrong guess.** With 500 clients starting at once on one thread of the benchmark, reads timed out, and each client opened 7 control connections. Yielding 32 times before a peer counts as silent
  lowered that to 4, and the replaced relays from 1,013 to 0, but the reads still failed: each client had a thousandth of a core. It was reverted, because it delays a starved client's reaction to a real failure.
  The benchmark starts four at a time on each thread instead. So a truly simultaneous start of 20,000 is untested.

## Remaining cost

At 20,000 sessions the lookup of each renewed session is the largest item, at 15% of the leader's thread. The relay shares that thread with Raft. With 240 servers it would have a tenth of the clients, which projects to 0.23 cores plus the cost of more batches.
Creates wait behind both. A purge still visits all sessions while orphans exist, and a late session resumes with a log entry of its own.
