# Small writes postponed the `ENOSPC` of a large one for ever

- **Found by** the history tester (a model).
- **Symptom.** A 1 MiB write to a full cluster still waited after 60 s, while another thread overwrote a progress file twice a second.
- **Cause.** The client had one time since which it was blocked, and every reservation that succeeded reset it. It also reported only its smallest demand.
- **Fix.** Each demand has its own time, which only the success of one of at least its size resets. The calls report the smallest and the oldest
  demand in turn, and a refusal spares the smaller ones.
- **Test.** `SmallWriteCreditTest.SmallWritesThatSucceedDoNotPostponeTheRefusalOfALargeOne`, which fails without the fix.
