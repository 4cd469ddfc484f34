# Rebuilding faster than Reed-Solomon allows

## Problem

The Reed-Solomon rebuild ran within about 1.1x of its bandwidth limit, so only reading less could make it faster.
Clay (10, 8, 9) reads 4.5 pieces instead of 8. With the write, the best possible limit ratio is 5.5 / 9 = 0.61 on
drives and 4.5 / 8 = 0.56 on the network.

## Where to put the 32 sub-pieces

| Option | Repair reads | A degraded 1 MiB read |
| --- | --- | --- |
| 32 KiB sub-pieces across the whole piece | Runs of 32 KiB or more | Needs companions from other rows, so some drives serve two cells |
| 4 KiB sub-pieces inside each 128 KiB cell | Runs of 4 to 64 KiB, 10 KiB on average | Needs nothing beyond its own row |

The second was chosen by argument and the first was not built: reader latency is a condition of the main job, and a
third of the reads are degraded on 24 servers. A sub-piece is then exactly one checksum block. The price is about 50
device operations per helper and piece. The throttle charges bytes only, so the figures below do not show that price;
it has not been measured on flash.

## One mechanism for both codecs

Encoding, decoding and repair are all a `CodingProgram`, a list of ISA-L matrix multiplications over blocks. The
pairwise transform is folded into the coefficients, so a layer is one 12-input multiplication instead of a transform
and an 8-input one. Walking the list backwards gives the blocks that a target needs, which is how a one-block degraded
read costs 13 blocks with no code of its own. The reader's interval arithmetic became a set of blocks, and got shorter.

A helper sends the checksums of the blocks that it skips, because they verify the result. Those checksums cannot
themselves be verified, so a damaged one fails the repair without naming a piece. Both the reader and the rebuild
worker then read whole codewords, which finds it.

## Measurements

`scripts/compare-codecs`: 24 servers, 512 MiB each, readers at 20%, on an otherwise idle 32-core machine with two
clusters at a time. Three runs of each codec, alternately. Commit 85abdd5.

| Case | Reed-Solomon | Clay |
| --- | --- | --- |
| Drives at 50 MiB/s: rebuild seconds | 5.99, 6.45, 6.63 | 4.15, 4.23, 4.53 |
| The same: limit ratio | 1.12, 1.13, 1.22 | 0.73, 0.74, 0.77 |
| Network at 50 MiB/s: limit ratio | 1.18, 1.19, 1.36 | 0.72, 0.72, 0.80 |
| 32 KiB reads: limit ratio | 1.17, 1.19, 1.19 | 0.79, 0.82, 0.84 |
| 32 KiB reads: p99 with the server down, ms | 2.91, 2.96, 3.09 | 2.89, 2.92, 3.09 |
| 32 KiB reads: p99 during the rebuild, ms (healthy 2.4 to 2.7) | 6.41, 6.42, 7.04 | 7.32, 7.46, 7.75 |
| Unthrottled: rebuild seconds | 0.54, 0.68, 0.74 | 0.59, 0.91, 0.93 |
| Unthrottled checkpoint, GB/s | 2.30, 2.30, 2.33 | 2.13, 2.31, 2.36 |

Clay rebuilds 1.5x faster wherever bandwidth is the limit, and is slower where the processor is. It is the default.

At that commit neither codec met the p99 condition with 1 MiB reads: 16 to 58 ms during the rebuild with Reed-Solomon
and 16 to 36 ms with Clay, against 10 ms healthy.

## Two losses and a straggler

Commit 174a3b2, on the same kind of machine, with both codecs running at the same time. `measure-release.sh` has the commands.
The figures are in the order of the runs. No run had a wrong byte or a failed operation.

| Case | Reed-Solomon | Clay |
| --- | --- | --- |
| A second loss after 0.5 s, 256 MiB each: rebuild seconds | 6.44, 6.51, 6.47 | 5.23, 5.21, 5.29 |
| The same: seconds without a spare piece (limit 0.8 to 0.9) | 1.51, 1.41, 1.46 | 1.25, 1.25, 1.30 |
| The same: p99 during the rebuild, ms (healthy 10 to 11) | 18.8, 32.1, 36.0 | 17.3, 28.5, 32.2 |
| The same: longest read, ms | 686, 206, 209 | 71, 41, 156 |
| The same: checkpoint, rebuild over healthy | 1.27, 1.15, 1.16 | 1.42, 1.24, 1.41 |
| One survivor 10x slower, 128 MiB each: rebuild seconds | 4.18, 4.58, 4.43 | 3.80, 3.75, 4.26 |
| The same: limit ratio | 2.66, 2.90, 2.92 | 2.36, 2.49, 2.55 |
| The same: p99 during the rebuild, ms (healthy 10 to 13) | 14.9, 15.7, 13.4 | 15.6, 17.2, 20.0 |
| The same: busiest survivor over the mean | 1.20, 1.18, 1.16 | 1.33, 1.23, 1.22 |
| The same: longest read, ms | 474, 75, 72 | 100, 208, 70 |

Clay's gain falls from 1.5x to 1.2x with two losses, and to about 1.1x with a straggler, where its reader p99 and its balance
are worse. It is still the faster one, so it stays the default. Both miss the limit ratio of 1.2 with the straggler. The limit is
only 1.6 s at this size, and these runs do not show whether the excess of 2 to 3 s is fixed or grows with the data.

## Three parity pieces

8+3 read 8 pieces per lost one. The goal was 4.5. Only the last option was built; the other figures are calculated.

| Option | Pieces read | Why not |
| --- | --- | --- |
| d = 10 | 3.3 | Its 81 layers fit no power of two, and one slow helper prevents the repair |
| The 8+2 code and an uncoupled third parity piece | 4.5 for ten pieces and 8 for the last: 4.82 | It misses the goal, although it keeps codewords of 128 KiB |
| **d = 9, with a virtual twelfth piece** | 4.5, counted for every lost and omitted piece | Codewords have 256 KiB, so fewer short stripes qualify |

The virtual piece's pair has the highest bit of the layer index, so only it couples two rows. A degraded read that uses the first parity piece, as at 8+2, would fetch
both rows from all eight sources. The planner therefore prefers piece 10. Measured in cells: 4.5 or 5 for a lost cell, and 8 or 9 for its row, in the second or the first half.

`dcfs bench ride-through` with 24 servers of 128 MiB, links throttled to 12 MiB/s, two mounts and encryption, alternately with seeds 1 to 3, on 32 cores with a load average of 60:

| Code | Rebuild seconds per lost GB | Busiest survivor over the mean | Reader p99, ms: healthy; rebuild |
| --- | --- | --- | --- |
| 8+2, Clay | 27.7, 27.0, 27.0 | 1.10 to 1.15 | 29 to 34; 51 to 58 |
| 8+3, Clay | 25.9, 27.8, 29.2 | 1.11 to 1.17 | 28 to 38; 40 to 51 |
| 8+3, Reed-Solomon | 53.0, 46.8, 50.4 | 1.06 to 1.11 | 32 to 37; 39 to 42 |

On links, 8+3 takes 0.94 to 1.08 times as long as 8+2, against a goal of 1.15. It is unmeasured where cores are the limit. Half of its repair steps have a third output.

## Failures

- The first two-loss case passed a delay of 0 s, which means no second loss, so it only repeated the first case: 1.10 to 1.15
  against 0.72 to 0.74, with p99 ratios of 1.25 to 1.41 and 1.35 to 1.56.
- At commit 85abdd5, the straggler case did not finish in the time allowed, with either codec.
- A piggybacked code was not tried, because Clay's costs were small.
