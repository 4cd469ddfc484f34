# Projection: 20 PB without the hardware

## Problem

The target has 2.4 billion stripes. The deterministic simulator stores every piece, so it ends near a million.

## The model

The manager never sees a stripe, only groups. So `dcfs simulate` runs the production controller, with the model of servers
that its unit tests already had, and turns each task into a flow: the sources' drives and outgoing links, the worker's
incoming link, the destination's drive. Each worker runs 64 tasks, and the flows share what the clients leave about max-min
fairly. Tasks end, are swapped and are moved off stragglers by the real code.

I did not build a closed formula, which cannot show a bad plan, or one event per piece, which is 100 million per server.

## Against measured runs

The limit ratio, with 24 servers of one drive and readers at 20%. The limit is Reed-Solomon's for both codecs.

| Run | Codec | Measured | Model | Measured over model |
| --- | --- | --- | --- | --- |
| Reference: 50 MiB/s, 2 GiB lost | Reed-Solomon | 1.07, 1.11 | 1.05 | 1.02, 1.06 |
| Drives at 50 MiB/s, 512 MiB lost | Reed-Solomon | 1.12, 1.13, 1.22 | 1.07 | 1.05 to 1.14 |
| Drives at 50 MiB/s, 512 MiB lost | Clay | 0.73, 0.74, 0.77 | 0.67 | 1.09 to 1.15 |
| Network at 50 MiB/s, 512 MiB lost | Reed-Solomon | 1.18, 1.19, 1.36 | 1.11 | 1.06 to 1.22 |
| Network at 50 MiB/s, 512 MiB lost | Clay | 0.72, 0.72, 0.80 | 0.65 | 1.11 to 1.24 |
| 8 MiB/s, 200 MiB lost | Reed-Solomon | 1.27 | 1.12 | 1.13 |
| 8 MiB/s, 200 MiB lost | Clay | 0.96 | 0.70 | 1.37 |

The middle four are the runs of [clay.md](clay.md), on an idle machine. The last two are one run each, at a load average
of 200 to 600 on 32 cores. Their groups hold about one stripe, and the busiest survivor carried 1.11 and 1.13 times the
mean, where the model, whose groups are equal, has 1.00 and 1.04. I have not explained the rest of the gap with Clay. No
run has more than one drive per server, or a link faster than 50 MiB/s: whether a server can decode at 25 GB/s is
outside the model. Nothing was tuned to fit.

## Full size

[performance.md](figures-before-0.5.md#projections-at-full-size) has the results. Beyond them:

| Loss | Codec | Limit ratio | Busiest drive over the mean |
| --- | --- | --- | --- |
| Server | Reed-Solomon | 1.04 | 1.04 |
| Server | Clay | 0.58 | 1.56 |
| Drive | Reed-Solomon | 2.01 | 2.31 |
| Drive | Clay | 1.17 | 3.31 |

A lost drive has 1,000 tasks for 5,760 drives, so its imbalance is mostly granularity. With Clay the drives are uneven for
a lost server too, since every source is read. It costs little, because the network is the limit.

## The manager

| | Before | After |
| --- | --- | --- |
| A new leader takes in 5.76 million slot reports | 30 s | 12 s |
| Memory | 1.3 GiB | 0.6 GiB |

A report was a 48-byte record with its own heap vector, and is now 32 flat bytes per class. A group was also assessed again
after each member's turn to report, and now waits until no server is queued. The two columns are not the same measurement:
"before" is elapsed time and peak memory including the model and a copy of the store, "after" is CPU time in the controller
and allocated bytes. I did not time the two changes separately. Until the reports are in, the health is at best `degraded`,
but rebuilds are planned.

## Client throughput

The costs come from `dcfs bench metadata` on 12 servers with one shard, with each thread's CPU time sampled between its phases.

| Cost | Run | CPU time |
| --- | --- | --- |
| Piece threads | 128 files of 32 MiB | 6.17 s to write and 2.40 s to read |
| Leader, for each stripe | 49,152 stripes of 128 KiB, in files of 12 MiB | 2.92 s to commit and 0.60 s to look up |
| Leader, for each file | 20,480 empty files from 2,000 sessions | 2.67 s |
| Leader, for each session | 2,000 idle sessions for 5 s | 2.36 s |

I expected the network to be the limit, as it is for the rebuild. It needs under 3 s for a checkpoint. The limits are two single
threads: a server's piece thread and a shard's leader. Half of that leader goes to the renewals and polls of idle sessions.

## Durability

The estimate sums over sequences of drive and server losses, each within the rebuild window of the ones before. With
576,000 groups, any three servers share about 30, so at 8+2 the answer is simply the rate of triple losses. For independent
failures, Clay's shorter rebuild lowers it from 3e-6 to 2e-6. If 1% of the server losses take another server along, it is
1.5e-3 with either codec. Only more parity helps with that.

## Processor costs of servers with several threads

| Constant | Source |
| --- | --- |
| Reads 1.4, writes 1.1, a Clay rebuild 7.5 CPU-s/GB; 66% usable | The three phases of [full-server](full-server.md) on 10 cores. The split between source and worker is a guess, which an even load does not notice. |
| A shard: 85 us per stripe, 180 per file | The slope of the [idle runs](shard-load.md#on-an-idle-machine), and their creations |
| 135 us per session and second | The earlier 236, times the 0.57 that batched renewals measured |
| The manager: 275 us per client and second, and per task | `manager_benchmark` on a shared machine: 0.55 cores, and 0.75 for 24,000 tasks in 33 s |
| A mount; a stripe's lookup | Not measured again |

| Check | Measured | Model |
| --- | --- | --- |
| Full server on 10 cores, rebuilt GB/s. The constants come from this run. | 0.53 to 0.62 | 0.54 |
| The same on 4 cores; on 1 | 0.60; 0.18 | 0.20; 0.05 |
| 12 unthrottled servers on 10 reserved cores, 1.38 GB lost, almost no reads. The model has 16 servers with 10.5 cores. | 2.1 s | 0.9 s |
| Limit ratio: 240 x 24, throttled links. The model has 8 times the bytes and the bandwidth. | 0.84 | 0.58 |
| 120 servers, throttled drives, with a tail of 14 s | 1.57 | 0.66 |
| 60 and 120 machines, links capped from outside, at 2542690 | 1.53; 1.69 | 0.57; 0.61 |

The model is linear in the threads and the server is not: it is three times too slow below ten threads, so it is probably too fast above.
The unthrottled cluster also paid for the copies of its memory drives, 11.5 CPU-s/GB in all, which explains 1.5 s of its 2.1. The
model has no pacing and no tail, and the last three rows show what those cost. At the target, the links are under a quarter full with ten threads.
