# The idle cores of a rebuild beside readers

## Problem

A survivor must rebuild 1.74 GB/s beside 1.67 GB/s of reads, with the readers' p99 at most 1 ms above the healthy one. It rebuilds about 0.5, and leaves
a third to a half of its cores idle. **That goal is still missed.**

    dcfs bench full-server --cores N --servers 24 --clients 500 --task-stripes 32 --warm-up 3s --duration 2500ms --connect-timeout 3s

The runs are from a 32-core AMD EPYC virtual machine that ran nothing else. Its processors waited for the host for 3 to 33 s in each round of six or seven runs.
The phases are short and each variant ran once or twice, so differences of a quarter are noise. Commits 3b3b08c (plain text) and
e6bd5d0 (encrypted) have the code, a variable for each variant, and the script.

## Variants

- **Run-queue limiter.** The [limiter](processor-scheduling.md) counts only the part of a delay that `/proc/thread-self/schedstat` shows as a wait for a core.
- **Balancer.** A stripe is fetched and decoded on the thread with the fewest fetches, instead of its destination's.
- **Deep window.** In plain text, at least four stripes for each thread. Encrypted, a latency target of at least 16 ms.

Each cell has the rebuilt GB/s, and in brackets the increase of the p99 in ms. Bold runs exceed its bound.

| Plain text | 10 cores | Busy | 16 cores | Busy |
| --- | --- | --- | --- | --- |
| In use | 0.66 (0.2), 0.60 (0.4) | 7.2, 6.4 | 0.78 (0.5) | 9.2 |
| Run-queue limiter | 0.84 (0.9) | 8.4 | **0.78 (2.7)** | 9.1 |
| And the balancer | 0.76 (0.8), **0.77 (1.4)** | 7.9, 7.8 | **1.02 (3.1)** | 11.3 |
| Those two, with turns of 30 us | 0.78 (0.7) | 7.7 | | |
| Those two, with the deep window | 0.93 (0.7) | 8.5 | | |
| No limiter | **0.95 (1.4)** | 8.7 | | |
| No limiter, with the balancer | **0.95 (1.3)** | 8.9 | **1.20 (4.3)** | 13.2 |
| That, with the deep window | 0.92 (0.9) | 9.1 | **1.19 (3.6)** | 13.1 |
| That, with turns of 30 us instead | 0.95 (0.4) | 9.1 | **1.19 (3.2)** | 13.0 |
| That, with four stripes of a task started together instead | **0.99 (1.4)** | 9.0 | | |

| Encrypted | 10 cores | Busy | 16 cores | Busy |
| --- | --- | --- | --- | --- |
| In use | 0.40 (0.3), 0.53 (0.2) | 6.4, 7.6 | 0.53 (0.95), 0.51 (0.4) | 8.7, 8.5 |
| Balancer and deep window | 0.54 (0.2) | 7.5 | 0.24 (0.7) | 5.9 |
| Run-queue limiter and balancer | 0.54 (0.4) | 7.7 | **0.60 (2.7)** | 9.9 |
| All three | 0.62 (0.5), 0.53 (0.4) | 8.2, 7.5 | **0.36 (4.4), 0.67 (4.5)** | 7.3, 10.6 |

## Findings

- **The limiter leaves the cores idle.** Without it they are 82 to 91% busy, whatever the window.
- **Using them would not reach the goal.** A rebuilt GB costs 9.0 to 9.4 CPU-s encrypted on 10 cores and 10.6 to 11.9 on 16. The reads take 3 cores, so 16 saturated ones
  would give 1.2 GB/s. The goal needs 7.5. The cost rises with the busy cores, which include the load generator's.
- **Wrong guess:** that a delay outside the run queue does not fall with less background work. On 16 cores the run-queue limiter broke the bound in all five runs.
  Waits for a mutex and for the host are such delays, and neither was measured. It was not adopted.
- **The balancer and the deep window** gained in one comparison each, and nothing or less than nothing in the others. They were not adopted. The balancer should shorten
  the tail of a rebuild whose last tasks are on few threads, which this benchmark does not have.
- **Batches** of four stripes let requests share system calls and wake-ups. They cost 6.8 CPU-s per GB, against 6.6 to 7.5 without, so a call for several stripes was not built.
  In a plain-text profile on three cores, receiving takes 28%, sending 17%, decoding and checksums 14% and io_uring 4%. Other user code takes 34%, but no class of it over 2.3%.
- **The load generator** was not saturated in the encrypted runs: its readers used 58 to 66% of their three cores, and its peers and devices 24 to 64% of theirs.
  Those runs gave the device workers `SCHED_FIFO`, in case they waited behind the peers. The p99 on 16 cores stayed high, so that was not kept.
- **Threads.** The default limit rose from 12 to 32, because 16 threads stayed within the bound. They were faster than 10 only in plain text. Neither 12 nor over 16 were measured.

## Shared cores

    taskset -c 0-7 dcfs bench ride-through --servers 12 --drives 2 --drive-bandwidth 0 --read-rate 600MiB --bytes-per-server 768MiB \
        --checkpoint-size 32MiB --writers 4 --healthy-duration 3s --grace-period 3s

Encrypted, the rebuild took 7.7, 7.0 and 6.4 s with the limiter in use, and 6.9, 7.6 and 7.0 s with the run-queue limiter. In plain text those took 5.8 and 5.9 s, and no
limiter 2.5 s. No run had [a p99 ratio](rebuild-preparation.md#buffers) under 1.5.
