# One full-size server

## Problem

The target needs each survivor to rebuild 2.1 GB/s beside 1.67 GB/s of reads. A local cluster gives a server less than three cores, so it
cannot show whether one server can.

## The benchmark's design

| Part | Option | Assessment |
| --- | --- | --- |
| Drives | A model device that charges an assumed cost | Not built. It needs a hook in the server, and would skip the io_uring code. |
| | **Files in memory, with io_uring's workers moved to other cores** | The server is unmodified. Completions are asynchronous, and the copy happens elsewhere, as with DMA. |
| Sources | Serve encoded stripes, and generate the supply load separately | Not built. Such sources are never slow, and the ratio of 4.5 would be an assumption. |
| | **Answer each read by making the same read of the server** | The supply equals the fetch for any codec, and a source is as slow as the server. Each transfer's latency counts twice. |
| Data | **The same stripes in every group** | They are encoded once. A piece from the wrong group but the right slot would pass. |

Tasks have 64 or 128 stripes instead of 4,000, to bound the memory, so their fixed costs are overstated.

**What flattered at first:** the healthy phase began while the server was still connecting to its peers. The handshakes were 7% of its
profile, and raised the baseline of the cost. The phases now wait for them.

## Checks of the drives

| Idle machine, one run each | Files in memory | `O_DIRECT` on a virtual disk |
| --- | --- | --- |
| One thread (7a2314c), 0.42 GB/s of reads: server cores; device cores | 0.45; 0.19 | 0.45; 0.00 |
| Its rebuild, CPU-s/GB; with the device cores | 6.0; 9.1 | 5.1; 5.3 |
| Ten threads (cb871d6), 1.67 GB/s of reads: server cores; device cores | 2.22; 0.75 | 2.37; 0.00 |
| Its rebuild without the limiter | 7.9; 11.7, at 0.85 GB/s | 11.0; 11.5, at 0.12 GB/s |

In the last cell the disk was saturated (p99 45 ms), so it checks nothing. A whole unthrottled cluster of 12 servers on 10 reserved cores
of a shared machine took 11.5 CPU-s/GB by the kernel's count, workers included. The benchmark's comparable figure is 10.3 on ten idle
cores, and was 6.8 on four of those reserved ones.

## Where the time goes

[performance.md](figures-before-0.5.md#one-full-size-server) has the results of cb871d6. These variants ran once each on the same idle
machine, with 10 cores, 16 servers and 1.67 GB/s of reads.

| Variant | Rebuilt GB/s | Reader p99, ms | Server cores |
| --- | --- | --- | --- |
| As built, with 240 servers; three runs | 0.53 to 0.62 | 1.9 to 2.5 | 6.3 to 6.9 |
| The limiter tolerates 2 ms instead of 0.5 | 0.87 | 4.1 | 9.0 |
| No limiter | 0.85 | 6.2 | 8.9 |
| No limiter and no checksum cache | 0.96 | 3.4 | 9.0 |

- On a busy machine the limiter cost a factor of seven, and I took it for the main gap. Idle, it costs a third and halves the p99, so it stays.
- I expected unpinned threads to delay each other. They waited for a core 1 to 2% of the time, and pinning gained nothing (0.53 against 0.52 GB/s
  on four reserved cores, without the limiter).
- A client read costs 180 us. About three quarters of that is in the kernel, and the largest part is waking other threads.
- The main gap is that a rebuilt GB costs 3.4 CPU-s on one thread and 6.9 on ten. The cause is not established. Candidates are the handoffs
  between threads, virtual cores that share a physical one, and memory bandwidth, which the drives' and the peers' copies also take here.
  The last two would not apply in the same way to a real server.
