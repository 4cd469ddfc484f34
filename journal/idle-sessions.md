# Idle sessions close sooner on a crowded shard

## Problem

A session costs its leader 135 µs a second for renewals, so about 5,500 saturate the thread. Every process has one with shard 0, which has the root,
and kept it for a minute after its last use. 12,000 processes that started and then did nothing made another client's create take 8 to 11 s.

## Options

| Option | Verdict |
| --- | --- |
| Renew less often | Not built. The lease must outlast a failover, which leaves a factor of 2.4 at most. |
| One session for each host, or renewals batched through servers | See [relays.md](relays.md). Only these help sessions that are in use or have open files. |
| A short idle timeout everywhere | Not built. A small cluster would lose its clients' caches for no gain. |
| An idle timeout that falls with the square of the shard's session count | Chosen: 60 s up to 1,000 sessions, and 2 s from 5,500. |

A renewal's response has the count, and the client decides, so the lease rules and the log are unchanged. Closing and reopening cost two log entries and the cached metadata.
A mount keeps the minute, because its kernel's pages would go too. A process that resolves an absolute path every second still keeps its session with shard 0.

## Measurement

One run with the 12,000 clients, on four cores that other work also used: 8,000 had connected after a minute, no call failed, and the longest create took 4.1 s.
That misses the goal that all connect. The old version did not run beside it, so the run shows no gain by itself.
