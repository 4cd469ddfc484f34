# Large clusters after the correctness fixes

The fixes changed membership, liveness, sessions and the space budget, all of which grow with the cluster. So `scripts/measure-rebuild` ran again, on
an idle 32-core machine, alternately before and after them. Each run loses a server under load, then two more, and reads everything back.

| `large-240x24`, three runs each | Before (611794d) | After (865eee1) |
| --- | --- | --- |
| Rebuild, s | 26.6 to 27.6 | 26.6 to 28.0 |
| Limit ratio | 0.78 to 0.81 | 0.78 to 0.82 |
| Reader p99 ratio | 1.12 to 1.23 | 1.21 to 1.27 |
| Checkpoint ratio | 1.05 to 1.15 | 1.02 to 1.16 |
| Longest read, s | 0.46 | 0.51 |

No run had a wrong byte, a failed call or a false `down`.

`large-1000` ran three times at cf51f90, with the same result. The rebuild took 67 to 71 s, and the longest read 2.3 to 3.3 s. The reader p99 ratio
was 1.92 to 2.82, against 3.20 in the one earlier run, and still misses its goal of 1.5, so the benchmark calls those runs not valid.
