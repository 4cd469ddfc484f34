# A second client's crash extends a wait beyond 5.5 s (open)

- **Found by** the fault simulation, seed 61, on e7523d8.
- **Symptom.** A `mkdir` took 5.73 s. Clients crashed 0.5 s before it and 2.1 s into it.
- **Cause.** Probably the [change of leader](../rare-seeds.md#open) just after the second crash, which restarts the wait for that client.
- **Tried.** A replica's store failed meanwhile, so I made a leader with a failed store hand over at once. The seed's trace did not change, and I discarded that.
- **Test.** Seed 61 must fail with exactly one late call. All its other checks apply.
