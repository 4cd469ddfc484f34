# Stripes with more parity were never rewritten

**Found by** the storage tester (a model).

**Symptom.** After a change from 4+4 to 8+2, the files kept two raw bytes per byte.

**Cause.** Only stripes with no more parity than the code counted as too narrow.

**Fix.** Any other parity count is obsolete, unless an outage would make the copy larger than its source.

**Cost.** Lowering the parity count rewrites all data.

**Test.** `StripesWithMoreParityAreRewritten`.
