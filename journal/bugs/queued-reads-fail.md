# Queued reads failed on a healthy cluster

- **Found by** a fault tester (a model).
- **Symptom.** With 24 s of reads queued, 32 to 50% got `EIO`, and a mount that was limited to 64 MiB took 284.
- **Cause.** Timeouts included the time in queues that advanced, retries added load, and reads took memory without admission.
- **Fix.** Only a lack of progress is a timeout, extra reads have a budget, and large reads wait for memory
  ([overload.md](../overload.md#design)).
- **Cost.** A read in an overloaded cluster has no time limit while its drives progress.
- **Tests.** `OverloadTest.AMinuteOfQueuedReadsEndsWithoutErrorsOrExtraReads`, `StripeIo.LargeReadsWaitForMemoryAndSmallOnesPassThem`.
