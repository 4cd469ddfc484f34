# Measuring a rebuild's waits in the product

## The problem

On 240 machines, release 0.5.3 rebuilt in 5.5 times its limit with links 35% busy. The servers mostly waited, but exported no time in queues, so the causes could only be inferred.
[The earlier breakdown](time-breakdown.md) needs `perf` and one machine.

## The design

Each thread has a `RepairClock`. Repairs hold guards for their stages, and elapsed time is divided among the open guards, so the causes add up to the rebuild's time.
The executor adds the time during which rebuild coroutines run or are ready. A heartbeat carries the totals in under 64 bytes.

The stage "sources" is divided by two measurements. Each reply says how long the source's drive took. The rest is divided as the gaps between a payload's fragments are:
the time that grants waited for the receiver's pacer is its own link, up to one round trip after the source had used its credit is credit, and the remainder is the source's link.

| Option | Why not (reasoned, not built) |
| --- | --- |
| Sum the durations of all requests | The sum depends on the window, and nine reads outweigh the one store that may hold them up. |
| Measure each queue where it is | It gives the cluster's totals, but not why one worker was last. |
| Put the source's waits into each frame | It changes the wire format. |
| Ask each server for its counters | The monitor would need a connection to each of 1,000 servers. |

What it cannot tell: a source that lacks a core, and a queue at the receiver's switch port that its pacer does not know, both count as `source_link`.
So does all of the network's part on links that carry a piece in one fragment.

## Checks

Each is one run. Those with real processes had four cores of a machine whose load average was over 100, so their waits for a core are high.

| Case | Result |
| --- | --- |
| Simulated, drives of 1 MiB/s for each server; links of 1 MiB/s | Over 80% of the repairs' time is attributed to drives; to links and credit (`WaitAccountingTest`) |
| 24 servers behind 4 MiB/s, one with a quarter of the inbound rate | That server is named as the last, with `own_link` at 81% of its tail. The others' longest wait is `source_link`. |
| The same run's 50%, 90% and last marks | 29.2, 31.9 and 53.1 s. A script that polls the drives' counters got 29.6, 32.5 and 53.4 s. |

## What was wrong at first

- Sent bytes were counted when a reply was queued, which showed an outbound link 195% busy. They are now counted as frames pass the pacer.
- `slow_servers` named 39 of 47 servers on an overloaded machine, and one server in the first second, before the others had tasks. Both cases are now excluded.
- The estimate of the remaining time counts the stripes of running tasks, but assumes the mean rate. In the tail of the slow server above it said 1 s for 18. This is not solved.

## The benchmark

- **Limit.** It counts the stored code's reads, and the part of each checkpoint and restore that overlaps the rebuild, in the bandwidth that the readers leave.
- **Baseline.** The first transfers open connections and teach the pacers the rates, so a warm-up checkpoint and restore precede it. The report gives the p99 of each half of the baseline.
- **Polls.** The status of 240 servers with four drives was fetched every 77 ms, from a leader with a link of 8 MiB/s. Polls now take at most 2% of `--network-bandwidth`.
- **Filling.** The run on 240 machines asked for 10 GiB on the lost server, and got 6.91. Writers omit a member that seems slow, which is the likely cause.
  The benchmark now measures what the server has stored, and writes the remainder in up to eight rounds. Uncapped rehearsals with 12 and 48 servers needed one.
  With only that server's link capped at 4 MiB/s, all eight stored 44 of 96 MiB, and wrote 7 times the data. The report shows such a shortfall.
  The cure is a filler that never omits a member, as background copies do, which the client has no option for.
- **Failed status calls** are counted instead of ending the run. A rehearsal with 48 servers on four busy cores had 11.
