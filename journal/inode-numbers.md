# Inode numbers

## Problem

`st_ino` was the inode id, `shard << 48 | counter`. Every shard counts from 1, so the low 32 bits repeated on each shard, and from shard 32 on neighbours were
equal as doubles. Archivers take files with several links and equal numbers for one file. A tester (a model) measured that `cpio -H newc` gave 60 of 240 hard-linked
files another file's contents with 2 shards, and npm's `tar` 16 of 200 with 40 shards. Both exited with 0.

## Options

The number must not change when shards are added, and must exist for the files of earlier releases. The limits are computed.

| Option | Inodes per shard that fit 32 bits | Verdict |
| --- | --- | --- |
| `counter * shard_count + shard` | 107 million with 40 shards | Changes whenever a shard is added |
| A table in each client | 4 billion in all | Differs between clients and mounts |
| A stored number from one cluster-wide counter | 4 billion in all | Old files have none, and directory entries would have to store it too |
| `counter << 10 \| shard` | 4 million | Too few for 1 billion files on 40 shards |
| The shard in an exponential Golomb code below the counter | 33 million for shards 0 to 63, 8 million up to 191, 2 million up to 447, 524,288 up to 959, then 131,072 | Chosen. The automatic shard count is at most 64. |

Beyond 32 bits, two truncated numbers are equal only if their files are on one shard, and their counters differ by a multiple of that limit. Ids are never reused,
so no function of the id avoids that. A recovery skips 2^38 ids, and a restore 2^20 more per second of the backup's age. With up to 64 shards, numbers therefore stay
below 2^53 for about 250 recoveries, or two years of restored age.

## Messages

I first meant to convert the id in each message of a shard. But the outcome of a failed mutation is stored with its message, so replicas of two releases would have
diverged. A shard's messages therefore keep ids, and the client converts them on receipt. That also shows a client of 0.2.2 the numbers that its own `stat` reports.

FUSE node ids are still inode ids. The mount converts the numbers that it reads from `/proc/PID/fdinfo` and `statx`.
