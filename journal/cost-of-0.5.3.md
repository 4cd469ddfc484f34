# What the fixes of releases 0.5.0 to 0.5.3 cost

`scripts/demo` with its defaults, alternately at aea6a131 (0.4.1) and 09dcca9a, three times each, on an otherwise idle machine with 32 AMD EPYC cores. That commit lacks only the last two corrections of L121.
All six runs met every condition, and read everything back.

| Figure | 0.4.1 | With the fixes |
| --- | --- | --- |
| Exposure time, s | 28.8, 29.3, 28.4 | 30.0, 29.0, 27.9 |
| Reader p99, rebuild over healthy | 1.11, 1.07, 1.10 | 1.11, 1.10, 1.05 |
| Healthy checkpoint of 1.62 GiB, s | 2.47, 2.43, 2.41 | 2.47, 2.48, 2.54 |
| Checkpoint during the rebuild, s | 2.78, 2.83, 2.82 | 2.87, 2.87, 2.78 |
| Healthy restore, s | 1.98, 2.04, 2.00 | 2.03, 2.04, 2.03 |
| Restore during the rebuild, s | 2.14, 2.24, 2.16 | 2.31, 2.26, 2.16 |

The ranges overlap or touch in each row. The first run of 0.4.1 took 347 s instead of about 192 s, for an unknown reason.

Not timed: programs with locks and writable mappings, which [the fix of L121](bugs/lock-outlasts-lost-stores.md) slows. The other files in [bugs](bugs) have the costs in space and availability.
