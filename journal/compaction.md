# Compaction and full clusters

## Problem

Stripes are immutable. An `fsync` after a 100-byte append stores 12 KiB, and one live byte keeps a 10 MiB stripe. Stripes
written during an outage are narrow, and 8+2 stripes cannot be rebuilt once fewer than ten domains are left. `docs/design/space.md`
has the resulting rules. The alternatives below were rejected by argument; we did not build and measure them.

## Decisions

**The unit is a file segment, not a stripe.** Collecting mostly dead stripes, as a log-structured store does, needs a
reverse index, since one stripe can hold 2,048 scattered fragments, and it does nothing for small stripes that are fully live.
Charging each extent its share of its stripe makes dead bytes, padding, the parity of short stripes and the extent count
one number, and the bound follows by summing. A stripe records only the range of the file that contains its extents. The
price: a stripe that is scattered over a huge file makes the pass inspect all the extents in between.

**Segments never cut an extent.** With stripes that straddle fixed boundaries, rewriting one segment would kill part of a
stripe of the next one, and so on to the end of the file. `ARewriteDoesNotSpreadToOtherSegments` is that case.

**The commit compares per byte.** All or nothing would never commit in a file that is overwritten faster than a copy runs.
A stripe is committed once and its extents only shrink, so "still in a source stripe" means "unchanged", and the log entry
needs only stripe ids. The copy likewise skips a source that was deleted meanwhile. The leader checks that such a stripe
is really unreferenced, or lost pieces would be skipped and retried forever.

**No write lease, and no new inode version.** Taking a lease would flush and stall the writer. Read leases are recalled,
although a reader with old extents would still be right: with two servers down it could not tell a deleted short stripe
from an unreachable one, and would wait for its timeout.

**The copy runs on a data thread, by RPC.** Raft and heartbeats share the control thread, which must not encode stripes.

**Restriping is not queued by commits**, because the state machine does not know the cluster's width, and a lost domain
makes all stripes obsolete at once. A count and an id range per width tell the leader what to scan.

## Measurements

Simulated, 12 servers. A 4 MiB file under ten synced overwrites of up to 64 KiB per second, for 150 s: at most 17.4 MiB of
raw space, four or five rewrites, and no write with its `fsync` over 50 ms. We have not measured compaction's throughput, or
its effect on readers, on real processes.

## What the tests found

| Symptom | Cause | Fix |
| --- | --- | --- |
| A hot file seemed never to be compacted | Drives scheduled and counted every new piece as a client write, so "no maintenance bytes" had passed vacuously in the other tests | The request's class is used |
| Three writers waited 60 s for `ENOSPC` on 5 to 7 servers | Each held too little credit for its write, and was told that the others might return theirs | The wait is at most 4 s, and ends at once when under 1/64 of the capacity is free |
| A write waited 24 s after a client crashed | Its credit had not lapsed yet | The same |
| `fsync` failed with `ENOSPC` after two servers of a nearly full cluster were lost | The rebuild took every drive past the fill limit, so none accepted a stripe that already had credit | The margin counts from the mean fill |

By reading, not by a failure: each client could keep 1/64 of the cluster as spare credit, so a hundred slow writers would
have made an empty cluster look full. The manager now sets a share, and clients renew every second instead of every eight.

## Fuzzers

`tests/fuzz` is part of the `asan` preset, which adds only coverage counters, so that no fourth build is needed. Run one with
`build/asan/bin/NAME_fuzzer -len_control=0 CORPUS_DIRECTORY`. Random bytes never pass a checksum or name an inode, so the
fuzzers damage valid structures and recompute the checksums, or reuse the ids in earlier responses.

The first RPC fuzzer ran 3 inputs of about 40 bytes per second: nearly all of its time went into starting the cluster.
Extending each input with 16 KiB of pseudo-random requests took it from 48,000 to 64,000 covered edges in under a minute.

The Raft store fuzzer found one crash within 400 inputs: an invalid log base aborted the server. It now fails the replica.

## Review of a changed test

**The lowered threshold of `test_tiny_files_fill_the_last_space` is weaker.** This is the verdict of a reader who did not make
the change. The failing version was never committed, so its threshold could not be compared. The test frees 25 MiB of raw
space and demands that tiny files take 13 MiB. The difference is the 1/64 of the capacity, 12 MiB here, that `docs/design/space.md`
lets other writers hold as credit. So the bound follows from the documented rule and not from a run, but that rule came from
the fix for slow `ENOSPC`, and a leak of nearly half of the freed space would pass. The other checks are exact: only `write()`
may fail, only with `ENOSPC`, within 10 s, and every accepted byte is read back. The rule has since been removed, and the
test demands 24 MiB ([write-concurrency.md](write-concurrency.md)).
