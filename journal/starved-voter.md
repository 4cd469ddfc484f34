# The wait for a slow voter after a power cut

## Problem

A cold election [waits up to 18 s](bugs/election-passes-over-slow-voter.md) for a voter whose server accepts connections. With a very slow processor, that was the most frequent
failure in [recent sweeps](rare-seeds.md#open). Logging each handshake and vote showed that such a server accepted no voter's connection for over 15 s. Its own
connections to the voters completed earlier, and its pre-vote requests then told them its log, but they ignored that.

## Options

The figures are the simulated seconds from the return of power to the end of a write, over 40 seeds: 7 or 13 servers, and a voter that needs 2 to 5 ms per message and 0.4 to 1 s per handshake.

| Option | Mean | Longest |
| --- | --- | --- |
| Before | 14.9 | 20.9 |
| Handshakes with the peers of its replicas go first | 14.6 | 24.1 |
| A request that shows no better log ends the wait, as a response does | 8.3 | 16.4 |
| **Both** | 6.2 | 13.6 |

With 7 servers nearly every peer has priority, so that half gains only with 13. With 0.6 s per handshake, the longest time fell from 20.5 to 8.0 s. `StarvedVoterTest` has five of those seeds.

Two versions of the priority changed no figure. They applied to connections that began after the first vote request, or after the replica's start, and the server had begun
all of them earlier. It now reorders the waiting steps.

Not built: relaying the slow voter's log position among the others, which would need one handshake for each group instead of three.

## What remains

A paused voter sends nothing. The other four disks look the same whether or not it has the only copy of an entry that two of them lost, so a shorter wait would trade committed metadata for time.
