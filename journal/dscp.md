# Traffic classes on shared uplinks

## Problem

Each process paces only its own link. With four racks whose uplinks are oversubscribed 4:1, a server's client reads waited behind other servers' bulk traffic,
and the readers' p99 in a rebuild was 2.2 to 3.2 times the healthy one. Control traffic had only `SO_PRIORITY`, which switches never see.

## Choice

Every connection gets the DSCP of its class after the handshake. All paced classes share one, because the pacers already order them, and switches have few queues.
The defaults follow RFC 4594. EF and CS6 were not chosen for control traffic, because networks often police or reserve them.
The congestion control is set before the first packet, in which DCTCP negotiates ECN. DCTCP was not tested: the test machine's kernel lacks it.

## Measurement

24 servers with links of 10 MiB/s and 96 MiB each, and a low-priority queue for CS1 with 5% on the uplinks. One run each, on four cores of an overloaded machine.
The second run also has [the new estimator](link-estimator-noise.md), so the gain is not that of the DSCPs alone.

| | Reader p99, ms: healthy; in the rebuild | Ratio | Rebuild over its limit | Checkpoint in the rebuild over the healthy one |
| --- | --- | --- | --- | --- |
| Without DSCPs | 36; 78 | 2.19 | 1.93 | 2.05 |
| With them | 39; 52 | 1.36 | 1.92 | **2.77** |

## Open

- The checkpoint became slower in that run. Writes and rebuilds of different servers share the bulk queue equally, which may be the cause. It was not traced.
- Switches without priorities gain nothing. A bulk budget for each rack was not tried.
