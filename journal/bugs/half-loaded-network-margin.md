# The p99 of `MeetsItsGoalsOnAHalfLoadedNetwork` is near its limit (explained)

- **Found by** CI, in which the test once failed and then passed with other timing.
- **Measured** with eight seeds, which a change of timing resembles. The ratio was 1.01 to 1.39, against a limit of 1.5.

| p99 in ms | Range | Mean |
| --- | --- | --- |
| Healthy, 8 seeds | 13.9 to 16.4 | 15.2 |
| One server down and no rebuild, 12 periods of 7 s in 4 seeds | 14.5 to 19.6 | 16.1 |
| In the rebuild, 8 seeds | 16.5 to 21.4 | 17.8 |

- **Cause.** The rebuild itself adds about 2 ms. The rest is the variance of a p99 from 3,000 to 4,500 reads: its 30 to 45 slowest come in a few bursts, and the p99 of single seconds ranges from 12 to 26 ms. Bursts are more likely with a server down, because the degraded reads raise the load from 50 to 67%.
- **Not changed.** No defect was found, and the test stays as it is. A change of timing can still make it fail.
