# A client that had died in the queue got the write lease

- **Found by** the fault simulation, seed 54 on `0e51a8f`.
- **Symptom.** A write took 5.61 s, with a change of leader and two client crashes.
- **Cause.** The new leader waited 3 s for the first client. It then granted the lease to the second, whose connection had closed 1.1 s earlier, and the write waited until that session was silent.
- **Fix.** While other claims wait, a call that was cancelled or has lost its connection gets no lease. A live client repeats its call, which ends that state.
- **Cost.** A client sends a cancellation when such a call times out.
- **Limit.** A host that fails without closing its connection still gets the lease. Refusing every late session was not built, because it could starve a client on a slow link.
- **Test.** `MetadataLeaseTest.AClientThatDiesWhileItWaitsForAWriteLeaseDoesNotDelayTheNextWriter`: 2.9 s before, and under 0.1 s after.
