# Stripe I/O: hedging and rewriting without feedback

## Problem

A silent server must cost a read a few hundred milliseconds at most, long before the map shows it as down. The remedy,
reconstruction, reads eight times the bytes of a one-cell read. On a saturated cluster every request is late, so a client
that reconstructs whatever is late multiplies the load that made it late. Writes have the same conflict, with rewrites.

Figures are from `tests/simulation/client/stripe_io_test.cpp`: 24 mock servers with FIFO drives, simulated time, one seed.

## Telling silence from overload

Latency alone cannot: a request in a 500 ms queue and a request to a paused process look the same. So there are three
separate mechanisms.

| Evidence | Reaction | What bounds it |
| --- | --- | --- |
| No answer from the server for 40 ms, and then none to a probe for 100 ms | Avoid the server until it answers | A probe needs no drive, so a busy server answers it |
| A request is older than mean + 4 deviations | Hedge this read | A budget of 1/32 of the bytes read |
| A request is four times as old as that, and at least 300 ms | Avoid the drive for 2 to 30 s | At most 2 drives, or 1 in 16, at once |

| Scenario | Result | With no hedge budget |
| --- | --- | --- |
| 400 readers of 128 KiB, drives drop from 1000 to 10 MiB/s | 1.004x the bytes, done after 4.3 s | 2.62x, 10.3 s |
| 100 reads of a piece on a paused server, a second source also paused | 247 ms in total | |
| 200 reads of a piece on a live server whose drive does 10 KiB/s | 461 ms in total | |

**A test that could not fail.** The saturation test first showed exactly 1.000x, with and without the budget. A read
computed its next wake-up before it had sent its requests, so the first check came after 20 ms instead of at the hedge
delay, and by then the estimate had adapted. Only removing the budget and seeing no change revealed it.

## One planner for every degraded read

Separate code for healthy, degraded and hedged reads would have to handle their combinations too. Instead, each wake-up
ranks the pieces by health and then by the bytes still to request, and requests the gaps. Reuse follows: a read of whole
rows with two drives down fetches exactly the bytes asked for, and a second silent server is only another change of rank.

## A missing piece: deleted stripe or stale map?

Both give `kNotFound` from the servers. The reader asks those servers for their map epoch and waits for it. The first
version reported a deletion if that wait timed out; a test with a stalled map subscription caught it.

## Writes

A stripe goes to the next group in which no drive has more than 4 MiB of this client's writes in flight. With 100 stripes
offered at once to 10 MiB/s drives:

| Selection | Share of the drives' limit | Longest queue |
| --- | --- | --- |
| Next group, no bound | 82% | 5.0 s |
| Next group with room | 97% | 0.3 s |

A stripe is rewritten for lateness only when all but its parity count of pieces are acknowledged. If more are pending,
the cause is the client or overload, and no other group would be faster. Neither run above rewrote a stripe.

## Space credit

The caller reserves per `write()` and releases per stripe. Charging each reservation as a stripe of its own would cost
12 KiB for a one-byte append and cause false `ENOSPC`. Reservations therefore count as one run of stripes, and the overhead
of a short stripe is charged when it is stored. The manager's reserve absorbs that overdraft.

## Codec

On one core of a loaded machine, with 4 KiB pages and ISA-L 2.30: encoding with checksums 4.4-6.2 GB/s from memory,
reconstruction of one piece 14-28 GB/s of input and verification 30-38 GB/s, both from the CPU's caches. A parity block's
checksum also covers the data checksums that it carries. Otherwise damage to those would pass a scrub and appear only when
the stripe had to be decoded. Stripes of 1 MiB or more are encoded on a worker thread; that gain is not measured.
