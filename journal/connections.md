# Connections under load

## Problem

Slowness created connections, and connections created slowness. A busy thread advanced all handshakes in turn, so all passed the
peer's 3 s limit together. A probe that was 250 ms late retired a working connection. Idle connections closed after 3 minutes, so
each checkpoint began with handshakes and DNS lookups. A call on a connection that TCP had backed off stayed there after a
partition healed.

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| Order of handshakes | At most 16 at once: paused peers accept and never answer, so they would hold the slots | Oldest first, for half as long as the thread's other work took |
| Listener's timeout | 3 s for all; 1 min from the first byte, which let a partial ClientHello hold 128 KiB | 1 min after a complete ClientHello, while slots are free |
| Dead connection | A late `Ping`, which cannot tell slow from lost; `TCP_USER_TIMEOUT`, which also ends a connection under back-pressure | Two consecutive retransmission timeouts in `TCP_INFO`. They scale with the round trip. |
| Its calls | Fail at once, although no other connection would work | Fail when a replacement is established or refused |
| Connections in advance | All pairs: 3 million for 1,000 one-drive servers on one machine | 42 peers per drive, which is all of them at 1,000 x 24 |
| DNS | Use the cached address first: it may now belong to another server | Look up for 20 ms, then use the last address |

**Wrong guess:** that scheduling the TLS steps was enough. With turns of 100 ms, 200 handshakes still took 354 turns, because the
listener accepted one connection per turn.

On real processes, on a busy machine: after 185 idle seconds without DNS, a 32 MiB write took 80 ms, where it had blocked for 261 s.
Through a 30 s partition of one server, 8 MiB writes with `fsync` took at most 302 ms, and after it at most 84 ms instead of 6.9 s.

## The cost of a handshake

The start of a job opens 48,000 connections to each server, which ran all of their handshakes on its serving threads.

| Option | Verdict |
| --- | --- |
| OpenSSL's session tickets | They arrive after the connection has left TLS, and contain the client's certificate, which each server would parse again. Not built. |
| One pre-shared key for each role | Any client could pose as a server to the others. |
| A pre-shared key without X25519 | A stolen `server.pem` would decrypt all recorded traffic. |
| **A pre-shared key for each process, which any server derives from its name, with X25519** | Chosen |

`rpc_benchmark`, both ends together, three alternating runs on a busy machine: 2.5, 1.9 and 2.4 ms of CPU time with certificates, and 0.85, 1.19 and 1.08 ms with a ticket.

A burst of accepted handshakes also moves to four threads of its own. The first version admitted four steps at a time to the executor's workers. A busy executor then completed only four steps in each turn,
and `ABusyThreadRunsManyHandshakeStepsPerTurn` failed. The gain of these threads was not measured by itself.

## The rebuild worker

It now replaces a source that `DriveProber` finds unresponsive, and a slow one within the budget for extra work. Without the second
rule, the simulated limit ratio with a ten times slower source was 1.24. It is 1.21 if slow means three times the other sources'
time, and 1.17 with two, which is in use. The private 2 s hedge and the fixed 500 ms window had 1.10.
