# Runtime: cancellation, connection recovery and the cost of the data path

## Cancellation

Services race requests against timeouts and each other, and the simulator crashes a process at any suspension point.
Asio's own coroutines cancel asynchronously and depend on its clock. Instead, a suspended coroutine is a `Waiter` in its
own frame, linked into intrusive containers that it leaves on destruction. Cancellation is then destruction, and the
event loop and the simulator share one scheduler. Asio supplies only readiness notification, one timer and `post`. It
never holds a pointer to a buffer. The loop [later used epoll itself](piece-cost.md).

## A silent connection

After a partition, TCP's exponential back-off can delay a connection for as long as the partition lasted. The options
were compared by reasoning, not by measurement:

| Option | Verdict |
|---|---|
| Close the connection when a call times out | Fails healthy long polls. On a slow link, a heartbeat that times out behind a large message would abort that message every time. |
| Periodic keepalives | Idle wakeups on every connection of 1,000 servers. |
| `TCP_USER_TIMEOUT` | Does not distinguish a partition from back-pressure, and does not exist in the simulator. |
| Probe after a timeout, then send new calls over a new connection | Chosen. A wrong suspicion costs one handshake and fails no call. |

The price: a call that is already on the old connection waits for TCP or for its own timeout, and nothing is suspected
before a first call times out. Recovery is tested on the simulated network, which has no back-off.

## One connection per traffic class

The first design shared one connection among the three background classes. TCP delivers in order, so an urgent rebuild
would have waited behind scrub data. Connections open on demand, so unused classes cost nothing.

## Measurements

`rpc_benchmark` runs a caller and a server on one thread each, over loopback. CPU time is the sum of both. The machine
is a shared 32-core VM (load average about 10). One run:

| Case | Plain text | TLS |
|---|---|---|
| Empty round trip, p50 / p99 | 129 / 193 us | 140 / 435 us |
| 64 B, depth 256 | 292,000 calls/s, 5.0 CPU-us each | 327,000 calls/s, 5.3 CPU-us each |
| 128 KiB, depth 1 | 0.90 GB/s, 1.09 CPU-s/GB | 0.44 GB/s, 3.12 CPU-s/GB |
| 128 KiB, depth 16 | 4.79 GB/s, 0.36 CPU-s/GB | 0.87 GB/s, 2.10 CPU-s/GB |
| 1 MiB, depth 4 | 4.11 GB/s, 0.45 CPU-s/GB | 0.89 GB/s, 2.01 CPU-s/GB |

A 100 us timer fired 46 us late at p50 and 89 us late at p99. The goal of 0.35 CPU-s/GB is within reach only with
several calls in flight: at depth 1, a call costs three times as much. TLS costs four to six times as much CPU per byte
at depth, which is why piece traffic is plain text by default.

### Rejected: `TCP_NOTSENT_LOWAT`

The guess was that a short kernel send queue keeps data in the cache and saves CPU. Three alternating runs, at load
averages of up to 32, in CPU-s/GB:

| Case | Default | 128 KiB limit |
|---|---|---|
| 128 KiB, depth 16 | 0.36, 0.35, 0.29 | 0.45, 0.44, 0.31 |
| 1 MiB, depth 4 | 0.44, 0.31, 0.27 | 0.32, 0.34, 0.26 |

It raised the throughput of 1 MiB payloads (4.1 to 4.7 GB/s against 3.3 to 3.9), but cost more CPU at 128 KiB in every
run, and that is the common message size. The buffer pool, write batching and read-ahead were not measured separately.
