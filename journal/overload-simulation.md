# Overload in the simulation, and the third sweep

## Problem

Real clusters lost writes under overload that 20,000 [seeds](fault-sweep.md) had never shown. In the simulation, computation took
no time, links had no capacity, drives were limited only by throttles that dcfs knows of, and no cluster had over 16 servers.
Five seeds were open, and two fault tests had been eased.

## The open seeds

Each was replayed on its own commit first.

| Seed | Cause | Fix | Test |
| --- | --- | --- | --- |
| 5709 | A leader with 26% loss handed over and campaigned again. Its requests kept the others from campaigning while its votes expired. | It yields for 1.6 s if the others have a quorum. The longest of 1,500 replacements fell from 3.4 to 2.2 s. | `SlowGroupTest` |
| 14571 | A new client tried nine dead servers in turn | The search over the configured servers | `CombinedFaultTest` |
| 2274 | After a power cut, servers looked for the manager on the first five configured servers, which were all lost | The same | `CombinedFaultTest` |
| 7227 | A storage service took its map from a server that was cut off, three times in a row, and writes waited for that map | It returns to its own server | `CombinedFaultTest` |
| 16919 | The namespace search could not backtrack to exchanges 25 s earlier | It varies at random which unknown operations go early. The history is linearizable. | `HistoryCheckerTest` |

The earlier guess for 7227, abandoned small stripes at a busy drive, was wrong: three scenarios built on it passed. Timing each
write inside the server showed the wait. For 5709, yielding only after a handover left one seed of 500 slow, and yielding after every
resignation failed `TwoDownPlusOneRestartElectsALeader`.

## Models

[The manual](../docs/design/testing.md#fault-simulation) describes them. With all limits off, the trace hashes of two seeds were unchanged.

| Option for links | Verdict |
| --- | --- |
| A FIFO of whole frames | Not built: a heartbeat would wait behind every socket buffer, not behind a bounded queue. |
| Congestion windows with loss recovery | Not built: its own artifacts would need diagnosis. |
| TCP's steady state: equal shares of a mostly full queue | Chosen. One event for each 16 KiB. |

A server's two threads share one simulated core, which is harsher than production.

## The eased tests

**The starved process** again runs one turn per interval. A turn now runs the ready tasks for up to 100 µs, where it used to run one
batch, so a request needs fewer turns. The fault "limited processor" (50 µs to 5 ms a message) covers an event loop that is slow throughout.

**The five-server hour** has two drives of 1.5 GiB per server again, and the seed of the run that failed, 302. A truncated drive file now regains
its configured size when it is formatted. One hour on `653afdd` had 2,547,208 calls and 569 faults, 51 of them truncations. It had no
`ENOSPC`, no wrong answer and a clean `fsck`, but it **did not pass**: after 57 minutes, 21 calls took up to 10 s in one episode. One server
was flapping, and leaders on the four others kept losing their quorum. The host had a load of about 120 on 32 cores, which is the likely
cause but is not proven. The run has not been repeated.

## Sweeps

| Code | Faults | Seeds | Failed |
| --- | --- | --- | --- |
| `4cbc26f` | Without address changes, full clusters and clients without drives | 3,785 from 100,001 | 32 |
| After the fixes for those three | All | 4,170: 1 to 200, and from 110,001 | 64, about 40 of them by the wrong bound below |
| `c8aa983`, with a second, redundant rule for resets in the simulator | All but "server link overload" | 18,542: 1 to 200, and from 200,001 | 27 |

**The goal of 20,000 seeds without a failure was missed.** Each sweep was stopped before its slowest seeds ended. Seeds 1 to 200 pass on
`b92f3a3` in 1,208 CPU-seconds, against 1,033 on `3edd1cc`, both on a busy machine.

| Found | Seeds in 4,000 | Fix |
| --- | --- | --- |
| A paused client lost a file that it had unlinked itself and kept open | About 6 | The shard learns of the open file in time |
| A read that had queued for 25 s failed if compaction replaced its stripe | 1 | Queueing does not count against the retry |
| `EIO` when all servers' processors or links were overloaded | 12 | Traffic classes, pacing, and no rewrite around a busy drive. The slowest links still fail. |
| Buffered writes met `ENOSPC` in a full cluster with two domains down | 2 of 24 that filled it | A stripe's worth of drives stays writable |
| A cut write met `ENOSPC` inside its block | 2 of those 24 | Its block is reserved |
| `ESTALE` on reading a file just created on another shard | 3 | Reads wait for the prepared creation |
| A server that moved and then led the manager was unreachable for 10 s | 4 | The reported leader is asked directly |
| `fsck` reported missing pieces, by the map of a server that had been cut off | 2 | It waits for the manager's epoch |

## Mistakes in the simulation

| Mistake | Correction |
| --- | --- |
| Hundreds of concurrent creations exhausted the namespace search | An operation that commutes with all earlier ones goes first |
| A cut write whose second request was refused counted as failed, and so as torn | It is a short write |
| Servers that restarted during a stall of everything ran while the clients did not | A stall and a power cut do not overlap |
| A burst of 48 MiB filled five drives of 64 MiB | At most three eighths of a drive |
| The new check on errors assumed that no call gives up before 19 s, but a read does after 18 | 17 s |
| A client without drives was expected to delay others by 5 s, but each recall waits for 20 s | That fault adds 20 s |
| The close of a crashed server's socket waited for the retransmission backoff | Data is answered with a reset |

## Open

[The next sweeps](rare-seeds.md) diagnosed these.

| Seeds | Failure | What is known |
| --- | --- | --- |
| 200775, 203090, 204969, 205404, 207144, 212505 | A read timed out on an overloaded client | Its link had 260 to 730 KiB/s, or its processor 2 MiB/s |
| 213227 | A read "timed out" after 0.2 s | Not diagnosed |
| 205303, 205337, 205495, 205856, 207731, 210940, 216428 | No group was writable for 25 s in a full cluster | The data had credit |
| 202070, 211068 | A burst took over 400 s | Not diagnosed |
| 216956 | A read never returned | Fixed since: three members moved, its requests waited at their silent old addresses, and probes of the new ones counted as progress. `MovedServersTest` has the case. |
| 217254 | One stripe was left after everything was deleted | Not diagnosed |
| 203813, 205916, 206946, 207087, 208218, 210838, 214708, 214710, 217395 | A latency bound | Not diagnosed |

"Server link overload" failed twice in the second sweep, and was then taken out of the draw. With about 300 KiB/s and a queue of 128 KiB, a
full queue delays each direction by 440 ms. Pacing did not empty it, and no leader lasted.
