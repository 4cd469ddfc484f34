# A checkpoint in one directory

Figures are from a machine that was busy with builds (load 60 to 116 on 32 cores). They are indications, not results.

## Problem and method

A 12 TB checkpoint is 48,000 stripes a second, and all went to the shard of its directory. The goal is no leader above half a core.

`shard_benchmark` drives real servers with 2,048 sessions and 4,096 files of 360 stripes. It commits, asks about each stripe ten
times as the servers do, verifies every extent, and deletes. It writes no pieces, and its sessions share four connections to
each leader, which understates the cost of the sockets. It asks at once, not after 25 s, which favours the old code's cache. The
cluster had 48 servers and 8 shards, a fifth of the target's 40. Cores are those of the leader's whole process.

| Version | Stripes/s | The directory's leader | Other leaders | Deletion |
| --- | --- | --- | --- | --- |
| Before, one stripe for each commit, 60 for each file | 3,900 | Lost its leadership | 0.01 | 12,200 stripes/s |
| Spreading, bitmaps, six stripes for each commit; two runs | 47,900; 47,800 | 0.52; 0.47 | 0.44; 0.38 | 90,000; 103,000 at 0.41; 0.46 |
| With admission; two runs | 46,200; 33,700 at load 116 | 0.50; 0.30 | 0.42; 0.21 | 68,000; 77,000 at 0.32; 0.51 |
| As merged; two runs | 47,300; 47,600 | 0.46; 0.49 | 0.39; 0.40 | 83,000; 82,400 at 0.37; 0.55 |

Deletion is not paced, and follows the writing. The 4,096 creations take 1 to 3 s, at 0.44 to 0.86 cores of the directory's leader.
The changes were not measured one by one. By arithmetic, spreading alone divides a leader's load by the number of shards.

## Decisions

**Spread files only where there are many writers.** A file on another shard costs a two-phase commit to create and to remove,
a call for its lease, and a second call for each lookup. The rate of commits would be the direct signal, but a checkpoint's files
all exist before its first commit. The signal is therefore 32 creating clients, or 32 files that stay open. With two mounts, 512
open files went 105, 105, 197 and 105 to four shards, and before all to one.

**Siblings take the shards in turn, at any depth.** 32 directories at depth 4 went 8 to each of four shards, and before all to
one. This has a price: one `mkdir` took 2.3 times as long as a `mknod` in the same run, against 1.2 times before.

**A stream commits once a second**, or when a quarter of the write memory is sealed, or when anyone waits. Stripes keep one record
each. Storing runs as one record was not built: every reader of extents and stripes, and the backup, would have to split them.
In a profile, applying commits and writing them was about 38% of the leader's process, which bounds the gain.

**Bitmaps in memory instead of a record for each closed range.** A client commits about 240 stripes from one range, so a server
holds about ten of its pieces, and a sweep by slot meets each range once. A stored bitmap would so save at most a factor of ten,
and nothing in a sweep. Bitmaps in the leader's memory need no lookup and no migration. They can only answer "keep", so an error
in them leaks space until the scrub, and never deletes. A new leader has none, so lookups are paced as well.

**Admit 32 starting calls at a time.** In one of two runs, 4,096 simultaneous creations made the leader hand over: Raft's
messages waited behind them in the executor's queue. That did not happen in the four runs with admission. The leader still changed
during the 4,096 simultaneous unlinks in two of them, as in both runs before. That cause is not established.

**One deletion call at a time for each server.** A call timed out after 1 s and was repeated at once, while the server still
worked on it.

## On an idle machine

The busy machine had flattered the leaders: it gave them less time, so Raft formed larger batches. On 32 idle cores, with 8 shards, all six
runs committed 47,980 stripes a second, at 0.69 to 0.77 cores for each leader.

| Change | Before | After | Runs |
| --- | --- | --- | --- |
| Deletion paced by processor time: the directory's leader; the others | 0.73 to 0.75; 0.58 to 0.62 | 0.51 to 0.52; 0.40 to 0.44 | Three each, alternating, idle |
| Its price, in deleted stripes per second | 131,000 to 145,000 | 73,000 to 83,000 | The same |
| Renewals confirmed in batches: a leader with 2,000 idle sessions; all servers | 0.75; 1.74 | 0.43; 0.92 | One each, 10 reserved cores of a shared machine |
| The same change: a leader at 6,000 stripes a second | 0.69 to 0.77 | 0.69 to 0.76 | Six and one, idle |

I expected the batches to help the last row too, and they did not. That profile is flat: 31% kernel, 18% RocksDB, and 22% in applying
entries, RocksDB's part included. A leader takes 0.18 cores plus 85 us per stripe, so 48,000 stripes a second need over 16 shards. The 40
shards of the target do not fit on one machine; [performance.md](figures-before-0.5.md#measuring-the-shards) has a run with their load per shard.

**The changes of leader were handovers for slowness.** With 40 replicas on 10 cores, a log of each tick showed the directory's leader
missing a quorum round in most ticks for 1.6 s, while its thread got 16 to 58% of a core. `SlownessDetector` exempts only a leader that uses
over half a core, so this one handed over, which took about 0.25 s. In one run without pacing, all eight leaders changed. Handing over is right
for a leader that lacks a core, so the rule stays. No leader changed in nine runs on the idle machine.

**Locks.** Through a mount, 16,000 locks on one file took 2.2 ms each in the first 2,000 and 1.2 ms in the last, on a shared machine.
