# A copy of a cluster of 0.1.0 refused its late drives

- **Found by** the tester of the core fixes (a model). It was a regression of the fix for rehearsals.
- **Symptom.** After a restore at new addresses, the drives of servers that were newer than the backup and started late were `out`, with "pieces of another `dcfs init`". 73 to 80 of 100 files were unavailable.
- **Cause.** A drive without a lineage was accepted only if the manager's stored lineage was 0, and a copy stores its own.
- **Fix.** Such a drive counts as having the lineage of an init of format version 1, the first drive's format id. The rule for copies then covers it.
- **Cost.** None.
- **Test.** `GenerationTest.OnlyACopyOfAnInitOfFormatVersion1AcceptsDrivesWithoutALineage`.
