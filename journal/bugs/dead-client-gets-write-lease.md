# A client that had died in the queue got the write lease

- **Found by** the fault simulation, seed 54 on `0e51a8f`.
- **Symptom.** A write took 5.61 s, with a change of leader and two client crashes.
- **Cause.** The new leader waited 3 s for the first client. It then granted the lease to the second, whose connection had closed 1.1 s earlier, and the write waited until that session was silent.
- **Fix.** While other claims wait, a call that was cancelled or has lost its connection gets no lease. A live client repeats its call, which ends that state.
- **Cost.** A client sends a cancellation when such a call times out.
- **Second fix (E46).** A host that fails closes no connection. So the request of a session that has missed a renewal is refused too, but only once, which cannot starve a client on a slow link.
  Such a client can lose its turn once for each request. Test: `AClientWhoseHostFailsWhileItWaitsForAWriteLeaseDoesNotDelayTheNextWriter`.
- **Limit.** A host that fails within 0.75 s of the grant is a client that fails with the lease.
- **Test.** `MetadataLeaseTest.AClientThatDiesWhileItWaitsForAWriteLeaseDoesNotDelayTheNextWriter`: 2.9 s before, and under 0.1 s after.
