# Metadata and small-file speed

Every figure is from a 32-core virtual machine that other work kept saturated, at a load average of 100 to 300, with
servers on loopback and memory drives. A woken thread often waited milliseconds for a core, and ran with cold caches.
The figures rank the options and are no baseline.

## Problem

`cp -a` of a header tree ran at 85 to 140 files/s. What one file waits for, counted from the code and from `strace`:

| Call | Before | Now |
| --- | --- | --- |
| `open` with `O_CREAT` | One Raft round: 4 messages and 2 hand-offs to the sync thread in series | The same, without the hand-offs on fast storage |
| `futimens` | Piece writes, a round for the commit, and a round for the times | Nothing; it starts the piece writes |
| `fchmod` | One round | Nothing |
| `close` | Nothing | Piece writes and one round |
| First `read` by another client | `GetExtents` with a round of heartbeats, then a piece read | No heartbeats |

Each path component also costs two FUSE requests of about 15 µs, which matters little beside these.

## Changes

| Change | Workload | Without | With |
| --- | --- | --- | --- |
| Write-back cache of the state, one log write per sync, no iterator per request | 30,000 creates, 1,024 in flight, one run | 6,515/s, 11.3 CPU-s | 9,089/s, 6.6 CPU-s |
| Attributes in the commit, and leased reads without a quorum; with the row above | `cp -a`; `diff -r`, files/s, two runs and one | 139, 146; 384, 388 | 178; 632 |
| Syncs on the event loop | Creates/s of one caller | 898, 687, 836 | 753, 1,060, 928 |
| | CPU-s of all servers for 1,500 | 1.73, 1.92, 1.94 | 1.73, 1.47, 1.51 |
| Memtable Bloom filter, paged indexes | Leader CPU-s for 30,000 creates | 3.52, 3.85 | 3.24, 3.30 |
| jemalloc | The same | 3.24, 3.30 | 2.18, 2.09 |
| | Creates/s | 5,712, 4,740 | 9,028, 6,927 |
| mimalloc instead (not kept) | Leader CPU-s | 3.24, 3.30 | 2.56, 2.52 |
| Listing ahead of lookups | Lookups that leave the client, of 1,000, in the simulator | 1,000 | under 125 |

Leased reads and the listing were not timed by themselves. Together with the rest, they took cold `stat` from 1,869-2,602/s
to 6,825-7,680/s.

An earlier write-through cache had gained nothing ([metadata.md](metadata.md)). The write-back cache also removes writes:
the shard and session records are stored once per batch, and most outcomes and write leases never reach RocksDB.

I expected RocksDB to lead the profile after that. It was glibc's `malloc`, with 38% of the leader's samples. jemalloc adds
about 3 MiB to an idle server that holds replicas. The library is not linked with it.

Syncs on the event loop have a price: a device that was fast and then hangs blocks that server's Raft groups, which then
elect other leaders, instead of only delaying its acknowledgements. A disk with syncs above 100 µs never qualifies.

## Reads without a quorum

A leader lease in Raft would have to survive leadership transfers and restarted voters. The sessions already give more: a
new leader changes no leased state until each session has acknowledged it or expired. So a response that the client may
cache needs no confirmation. My first rule was only "the session is valid in this term", and had two counterexamples:

- A deposed leader has an entry in flight, which its successor commits and acknowledges to a retry. The old leader still
  reads the old state. It grants no lease there, because of the entry's claim, so the rule became "leased throughout".
- A commit does not wait for acknowledgements, so a client could commit at the new leader and then read from the old one.
  The response to a commit now carries the term.

## Crashed clients

A new leader could not tell a crashed client from one that holds read leases, so every failover within 5 minutes blocked
changes for 3 s. Closing expired sessions sooner would fence paused clients that nobody needs. The leader now logs an expired
session as dormant, and a renewal must first log the reverse.

## Not built

- **Kernel timeouts for entries and attributes.** They count from when the calling thread handles the reply, so they cannot
  end exactly with a lease. An entry's invalidation also needs the directory's kernel lock, which a create that waits for a
  recall may hold, and it can be overtaken by a reply that is still being handled. This was reasoned, not tried.
- **Asynchronous creates and removals** under an exclusive directory lease. They would take one of the two rounds off a
  file's path, and are the next step for one caller. Names would then no longer be durable when the call returns.
- **Small files inside the metadata.** It would save the piece writes, but send file data through the shards.

## Scale

A replica of a shard with 3.4 million files was replaced in 51 s, 45 s of them for the snapshot, at one 1 MiB chunk at a
time. The log that is kept meanwhile was limited to 640,000 entries, which that shard would have filled in under 3 minutes.
A shard four times as large could then never have caught up, so only the limit of 1 GiB remains. Chunks are not pipelined.

Starting 2,000 clients in the same instant, on four threads, never finished. Slow handshakes make a client suspect the leader
and ask the other replicas, which takes more handshakes: the process held up to 19,400 descriptors and spent all its time
on them. The clients' shared threads are part of the cause, and I did not separate that from the servers' part. The
benchmark now starts four per thread at a time; `--connect-concurrency 500` reproduced the failure, whose causes
[large-clusters.md](large-clusters.md) describes.

The first version of listing ahead was good for one caller and terrible for many. With 128 lookups in flight per client,
every sixteenth requested the same page, and one shard fell to 3,100-4,800 lookups/s. On the cold store of 10 million files
these pages blocked the leaders' event loops, and each election dropped the caches and started it again: over 20 terms in
three minutes. A client now has one such page in flight, which gave 21,830/s, and a leader lists one page per turn. The cold
lookups of the large store were not repeated afterwards.
