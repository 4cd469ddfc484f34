# Writes failed after two servers had returned empty

**Found by** the storage tester (a model).

**Symptom.** Five healthy servers with 38% of their raw bytes used gave `ENOSPC` for 20 minutes.

**Cause.** Free space counted each drive only up to the fill limit. The three survivors were above it, and no slot moves back to
a server that was recently out.

**Fix.** Drives count up to 93%, since they accept writes that far when a stripe needs them, and the budget bounds the sum.
Moving slots back sooner was rejected, because a flapping server would be rebuilt repeatedly.

**Cost.** None.

**Test.** `TheSpaceOfServersThatReturnEmptyIsAvailableAtOnce`.
