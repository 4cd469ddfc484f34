# Many writers

## Wrong errors

**`ENOSPC` with room left.** Sixteen writers of 128 MiB on 24 drives of 137 MiB, which leaves 6% to spare, failed in most
runs. My guess was the rule that declared a cluster full below 1/64 of its capacity, and removing it changed nothing. A log of
the manager's accounts showed 47 MiB of credit that no client held. Stored bytes count twice for a second, once as reported by
the client and once by the drives, so a fast checkpoint briefly makes the cluster look full, and the manager then allows no
spare credit. A client that had finished dropped its credit on that answer, had nothing left to renew, and so never said so.
The credit lapsed only after 30 s. A client now calls for as long as the manager counts any.

Half of the runs still failed. On a busy machine, about 25 stripes per run were rewritten around a server that was late, and their
first copies, 8% of the data, stayed until their id range closed. A commit now names them, and the shard deletes them at once.

**Tiny files took 11 of 25 freed MiB.** The test had been lowered to 13 MiB, with the same 1/64 as the explanation. The log
showed three of twelve drives at the fill limit, and then no stripe of ten pieces counted as placeable, although drives accept
writes 4 points beyond the limit. Placement now counts 3 of those points, and the limit applies to the mean.

**`ENOSPC` after a deletion.** A refusal took 700 ms to confirm, and then failed every waiting write, also one that had begun,
after a deletion, while the call was in flight. It now applies only to writes that are older than the call. The manager also
declares the cluster full only if the drives lack room for the waiting write, whatever credit is outstanding, and grants
nothing rather than too little, so that waiting clients do not split the last space into useless parts.

**`ESTALE` from `rename`.** The kernel has one entry per directory node. When a lookup finds the node under another parent, it
needs the rename lock to move that entry, which a `rename` between directories already holds.

| Option | Verdict |
| --- | --- |
| Invalidate the old entry first | Needs the old parent's lock, which the same `rename` may hold, and leaves an entry that is in use |
| A new node id whenever the parent changes | Simple, but a process inside the directory would never see its new path |
| **A new node id for the kernel's one retry** | The mount recognizes the retry as a second lookup by the same thread, with no request for the node in between |

The recognition fails for a process that is inside the moved directory and renames it by a path through `..`, because the path
walk makes a request for the node. Two lookups without any use, such as two `O_PATH` opens, cause a needless new id.

## One shared file

4,096 writers on 16 mounts, each with 1 MiB of one file, on 24 drives of 50 MiB/s. Figures are shares of the drives' limit. Unless
marked quiet, they are single runs at raised priority on a machine that other work kept busy, and only rank the steps.

| Step | Share | Longest `write`, s |
| --- | --- | --- |
| Before (at 25 MiB/s and half the size) | 0.48 | 6.2 |
| Parallel leases, narrow recalls, and commits instead of recalls for `stat` (the same conditions) | 0.58 | 4.1 |
| The same at 50 MiB/s | 0.53 | 3.8 |
| Packing 32 or more runs at once | 0.59; quiet 0.52 | 3.4; 3.8 |
| No recall for `stat` of a single active writer either, and a clock that starts once the threads exist | 0.78 | 0.85 |

On a quiet machine, three alternating runs gave 0.39, 0.52 and 0.56 for `a2047ea`, whose clock includes the threads' creation, and
0.83, 0.83 and 0.82 for the result. The longest `write` fell from 3.4-5.5 s to 1.2-1.5 s. A file for each writer was at 0.85 there
without any change aimed at it: the earlier 0.44 was the busy machine.

**Narrow recalls.** A grant reaches to the next lease, so nearly every new writer lands in another mount's lease. The shard now
recalls only the requested blocks, and the holder adds what follows them, up to its own next writer. Nothing is flushed unless two
writers share a block. Exact grants would avoid the recall, but cost a log entry for every call.

**Attributes.** The kernel reads the attributes at every `open`, with the same request as for `stat`. Asking the holders for their
sizes, as Lustre does, would show a size that a crash can take back. Here they commit and keep their leases, so whatever was seen
is durable. The price is one store latency per `open` of a file that is being written. `LOOKUP` needs no fresh attributes, because
the kernel may not cache them, so it asks nobody.

My mistake was to do that only if two or more sessions held leases, which seemed the cautious rule. A timeline of accepted bytes
showed 25 MB/s for the first three seconds: thousands of queued opens each recalled the one holder, so there never was a second.
The holder now decides, and releases only if it has not written for a second.

**What is left** is about 0.8 ms of the leader's time per writer, with a flat profile of some 40 messages, and the kernel's inode
lock, which an `fsync` holds against all writes to that file on its mount. I had expected the lists of 256 leases per session to
lead the profile, but they were a small part.

## Restoring one file on all clients

All clients are at the same stripe, so they wait for its eight drives while sixteen are idle: 0.64 to 0.75 of the limit on a quiet
machine. Longer read-ahead would only approach the limit, and reconstructing from parity would spread the load over ten drives.
But the limit itself assumes that each client's copy comes from a drive. A server now keeps a piece for 2 s once read-ahead has
asked for more than its size. That gave 3.9 times the limit, with 13% of the bytes read from drives. Other reads never use
this cache, so the benchmarks of uncached reads still measure drives.

## Small files

On a quiet machine with 12 servers, per second, two runs of each variant:

| Variant | Durable creates, 1 process | 8 processes | Creates in one directory, 8 processes |
| --- | --- | --- | --- |
| Before | 403, 416 | 1,499, 1,501 | 1,362, 1,349 |
| **Reads of a busy directory without a quorum** | 457, 349 | 1,571, 1,518 | 1,873, 1,992 |
| And clients and leaders poll for replies | 417, 379 | 1,679, 1,691 | 2,197, 2,234 |
| And the mount polls 300 µs for requests | 456, 376 | 1,819, 1,510 | 2,452, 1,998 |
| And followers poll for 1 ms | 551, 563 | 1,793, 2,068 | 2,362, 3,082 |

**Without a quorum.** A directory that several clients change grants no leases, so each lookup and permission check needed a round
of heartbeats. The argument for leased reads ([metadata-speed.md](metadata-speed.md)) never needed the lease, only that no entry
of this leader is in flight. The read now waits for those entries instead, which sends no message.

**Polling** (`626d0d4`, reverted). I expected wake-ups to be most of a round. With every thread polling, a removal still took about
1 ms, so they are a third at most. Only polling followers gain clearly, and they keep five cores busy for one `cp`.

**Fewer messages.** CPU seconds of all control threads for 3,200 durable creates, three alternating runs on a busy machine:

| Variant | CPU-s | Creates/s |
| --- | --- | --- |
| Before | 9.3, 9.2, 8.5 | 1,045, 1,045, 1,033 |
| **Releases of closed files in batches**, and leaders on distinct servers | 8.9, 7.7, 7.8 | 1,041, 1,055, 1,088 |
| And entries for the two followers outside the quorum only every 5 ms | 8.4, 7.0, 7.2 | 900, 1,086, 1,028 |

The last gains 7% of CPU time and no speed, which does not pay for a change to Raft's timing. It is in the
history as "Send entries in batches to the followers that a quorum does not need", and reverted.

A durable create is two Raft rounds, one round of piece writes and about twenty FUSE requests, all in series. Eight processes
cannot exceed eight times the rate of one, so 4,000 per second needs 2 ms per file even under load. That takes removing a round:
creating the name together with the first commit, under an exclusive lease on the directory. A name would then not be durable when
`open` returns, so it was not built.

The final comparison with `a2047ea`, which spans all other changes of the same period too. Quiet machine, 24 servers, three
alternating runs, per second:

| | `a2047ea` | Now |
| --- | --- | --- |
| Durable creates, 8 processes | 1,555, 1,641, 1,528 | 1,653, 1,618, 1,649 |
| Creates in one directory | 1,225, 1,385, 1,376 | 1,832, 1,789, 1,968 |
| Listing 3,200 entries | 128,000, 128,000, 113,000 | 89,000, 94,000, 103,000 |
| `cp -a` | 300, 299, 294 | 286, 289, 303 |
| `tar x` | 303, 308, 306 | 266, 263, 260 |
| `git clone` | 253, 312, 252 | 256, 244, 280 |
| `diff -r` | 721, 746, 657 | 596, 620, 650 |
| `rm -r` | 634, 676, 599 | 584, 598, 617 |

One process gained nothing, and `tar x`, `diff -r` and the short listing are 14 to 26% slower. I have not found which change did that.

## Listing

A listing read and leased every entry's inode, far more than the client's cache holds. Without attributes after 32,768 entries that no
lookup follows, a million entries took 3.6 s through a mount instead of 24 s, one run each on a busy machine.
