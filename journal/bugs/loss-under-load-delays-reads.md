# One loss under high load delayed reads by 17 s

- **Found by** a fault tester (a model).
- **Symptom.** After one of 24 servers was lost at 75% read load, reads took 11 to 17 s for a minute.
- **Cause.** Reads around slow drives had no budget, and overloaded the survivors further.
- **Fix.** Extra reads are paid from spare capacity ([overload.md](../overload.md#design)).
- **Still open.** The degraded reads alone load the survivors to 101%, and the longest took 4.3 to 9.5 s
  ([overload-causes.md](../overload-causes.md#open)): `test_a_loss_under_high_load_delays_reads_by_at_most_2_seconds`.
- **At 70%** the same test passed once, with a longest read of 1.75 s, and failed once, both on a busy machine. Its 192 stripes load the drives unevenly, which is the suspected cause.
- **Test.** `OverloadTest.ALossUnderHighLoadCostsOnlyTheDegradedReads`.
