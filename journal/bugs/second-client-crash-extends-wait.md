# A second client's crash extends a wait beyond 5.5 s

- **Found by** the fault simulation, seed 61, on e7523d8.
- **Symptom.** A `mkdir` took 5.73 s. Clients crashed 0.5 s before it and 2.1 s into it.
- **Cause.** A drain moved the leadership 0.67 s after the last crash, and the new leader waited 3 s for that client. P3 allows that, so the checker was wrong.
  A tester (a model) who did not write the change confirmed this from the trace, and stated the new rule.
- **Tried.** A replica's store failed meanwhile, so I made a leader with a failed store hand over at once. The seed's trace did not change, and I discarded that.
  Adding 3 s for each client fault, as `dcfs bench faults` does, would have allowed 20.5 s in this seed, and 8.5 s with one fault.
- **Fix.** [The limit](../../docs/design/testing.md#fault-simulation) grows only with consecutive client faults: to 6.23 s in this seed.
- **Tests.** `OnlyConsecutiveClientFaultsExtendTheLatencyLimit`. `ConsecutiveClientCrashesDelayACallOnlyUntilTheirLeasesEnd` scripts these faults, with every check of the simulation.
