# The fault benchmark reported a short write as a torn block

- **Found by** the hour of faults on five servers, once its cluster was full.
- **Symptom.** Violations of P1 and P2, although the file had exactly the bytes of the short count.
- **Cause.** The recorder logged a short count as `EIO`, and the checker required each block of a failed write to be whole.
- **Fix.** The history has the count. The write is still a failure for P3. The checker requires whole blocks only up to the count, and accepts a mixed 16-byte cell only where a count ends.
- **Tests.** `HistoryCheckerTest.AShortWriteMayEndInsideABlockButOnlyAtItsCount` and `AShortWriteMayMixOnlyTheCellOfItsCount`.
