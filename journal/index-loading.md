# Loading the index of a full drive

**Problem.** With 25 million pieces on a 30 TB drive, loading took about 1 us per piece on the drive's data thread.

- A server with three such drives on one thread restarted in 79 s, so it was `out` and rebuilt.
- A read-only drive was reopened every few seconds, and each attempt replayed the journal before its first write failed. The sort of its extents blocked the thread,
  and with it the heartbeats: the server was marked `down` twice in 75 s.

| Change | Effect |
| --- | --- |
| A worker thread decodes the records and builds the index and the allocator. Extents are sorted as 8-byte integers. Usage is counted by slot, unsorted, with yields. | The restart took 37 s, with 63 instead of 76 CPU-s. |
| Records are queued by slot, and each slot's table is built at once | 7.9 instead of about 20 CPU-s for one drive. Two thirds of the time had been cache misses of inserts into 1,000 tables in turn. The restart took 15 s. |
| A long journal is replayed only after a test write | The read-only drive's server used 0.9 instead of 57 CPU-s in 75 s, and stayed up. |

Three drives on one data thread, in memory, without dead records. The runs alternated on 32 cores at a load average of 77 to 122:

| | Start | CPU-s | Peak memory |
| --- | --- | --- | --- |
| 0.3.0 | 99.5, 92.8, 102.6 s | 84.3, 73.0, 83.4 | 2.6 GiB |
| Now | 25.4, 27.1, 18.7 s | 28.2, 24.6, 29.4 | 2.9 to 3.2 GiB |

**Projection:** 24 such drives need 220 CPU-s, or 18 s on 12 cores. Dead records can double a journal's length.

## One slow drive

The start waited for every drive. The first rule left a drive out 10 s after half of the others had loaded. That failed the full drive of a server whose other drive was empty.
The rule now covers only the slowest quarter, and gives them at least 25 s. A drive that is left out counts as failed, so its rebuild begins while it loads again.
A state "loading" in the heartbeat, with a grace period, would avoid that. It was not built.
