# A large truncation blocked the file's next change

- **Found by** a fault tester (a model).
- **Symptom.** After the truncation of a file of a million extents, its next change waited for 18 s.
- **Cause.** A change had to wait until the discarded extents were erased.
- **Fix.** A write into a discarded range moves it to a new extent map ([fencing.md](../fencing.md#decisions)). Two such truncations take
  0.1 s.
- **Cost.** The shard's schema has version 2.
- **Tests.** `LargeFileTest.ChangesAfterAVersion1TruncationDoNotWaitForItsErasure`,
  `ExtentModelTest.ChangesDuringUnfinishedDiscardsMatchAByteMap`.
