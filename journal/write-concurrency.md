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
