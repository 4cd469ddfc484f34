# The processor cost of a rebuilt piece

## Problem

An unthrottled rebuild cost 16.5 CPU-s per GB. The goals were 3.5 in a server and 5 in a cluster on tmpfs. On an idle machine a
server now takes 3.4 on one core, but **6.9 on ten**. **The cluster takes 9 to 11.**

Unless marked idle, figures are from 10 reserved cores of a shared machine, where one binary varied by up to 1.7 times between runs. They
show directions and are not results. The cluster is `ride-through --servers 12 --drives 2 --drive-bandwidth 0 --read-rate 4MiB
--bytes-per-server 1GiB`, without the background limiter.

## The floor

A program that only sends, receives, verifies and decodes whole pieces took 3.0 CPU-s per GB on that machine. It took 3.7 with a 64 MiB window, 4.9 with
copying sends, and 6.4 with those and with reads and writes of tmpfs. Verifying and decoding one piece takes 0.37 ms from the cache and 1.0 ms from memory.
The cost is therefore mostly the number of passes that miss the cache, and then wake-ups, each of which interrupts another virtual processor.

## What each change gains

The first four were profiled together, so their gain is that of their own functions, in CPU-s per 1.08 GB.

| Change | Before | After |
| --- | --- | --- |
| A merged read is sent as slices, not copied together | 0.61 | 0.03 |
| Responses are sent with `vmsplice` (`tcp_sendmsg`, and the pinning of pages) | 2.55 | 1.43 |
| Sources are verified only if a repaired data piece fails its own checksums (CRC32C) | 0.76 | 0.20 |
| The fetching thread decodes, one codeword at a time (with a window of two stripes) | 1.91 | 1.29 |

The next were timed in turn, twice, with `bench full-server --servers 24 --cores 3 --read-rate 400MiB`, in CPU-s per GB.

| Change | Server | With the kernel's tmpfs workers |
| --- | --- | --- |
| Before | 6.1, 5.9 | 10.3, 9.8 |
| No limit of 16 KiB on a gap: one read per source on a fast drive, instead of 5.4 | 5.6, 5.5 | 9.5, 9.3 |
| `IORING_SETUP_COOP_TASKRUN`: its interrupts were 5% of the thread | 5.1, 4.7 | 8.7, 8.2 |
| epoll without Asio, whose rearming was 20,000 of 100,000 system calls per second | 5.4, 4.1 | 9.0, 7.4 |

## What gained nothing

- **Client traffic.** Three alternating runs against `080f66a`, with 12 servers and 8 streams: reads 4.7, 4.2, 4.3 to 4.8, 5.0, 4.3 GB/s; writes
  2.65, 2.80, 2.62 to 2.63, 2.72, 2.56 CPU-s per GB; the p50 of random reads 1.26, 1.08, 0.99 to 1.18, 1.26, 1.20 ms. A 128 KiB read is still copied.
- **The cluster on `O_DIRECT` files of one virtual disk**, which limits it to 190 pieces/s: 25.7 CPU-s per GB before, and 27.4 after (one run each).

## Rejected

- **tmpfs I/O on the submitting thread**, which `O_NONBLOCK` makes io_uring do. Idle, it took the cluster from 11.2 to 8.3 CPU-s per GB. Flash gains
  nothing from it, and the tests would no longer run the asynchronous path that flash takes.
- **A window that shrinks while the thread is busy** (`8dd0e70`). Idle, a fixed window of two stripes had given 11.2 instead of 15.7, but the 15.7 was the
  machine's first run. Alternating, the rule gave 10.5 and 9.8 against 9.2 and 15.7 in the cluster, and 6.1 and 5.9 against 5.3 and 5.7 in a server. It also held each thread near its
  threshold of 60%.
- **Software prefetch in the GFNI loop** saved about 0.08 ms per piece at a distance of 512 bytes, 2% of the whole.
- **Commits in batches of 50 ms, pooled coroutine frames and per-thread buffer pools** were not built. No allocator function reaches 1%.

## Sending without a copy

A peer on the same host reads the sender's own pages, even after TCP has acknowledged them and after the sender has closed the socket. So the peer
acknowledges each large payload itself, and a closing connection gives its unacknowledged pages back to the kernel instead of the pool. Headers are always
copied: a reused page could hold another valid header, which no checksum would reject.
