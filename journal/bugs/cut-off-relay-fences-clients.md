# A relay that was cut off from the other servers cost its clients their locks and writes

**Found by:** a tester (a model).

**Symptom:** A server with a replica was cut off from the other servers, but not from its clients. They kept it as their relay for 3 to 7 s, lost their locks to other clients, and lost 94 to 173 accepted writes.

**Cause:** A client judged its relay by `ProbeRelay`, which reports when any replica last answered the relay. The relay's own replica always did.

**Fix:** [Calls are hedged](../hedged-relays.md) through other servers once the relay has delivered no response for 1 s, whatever its probes say.

**Cost:** See that decision.

**Tests:** `RelayFaultTest.ClientsLeaveACutOffRelayThatHasAReplica` (6.8 s before), `ACallWithoutASessionLeavesACutOffRelay`, `ClientsLeaveASlowRelay`.
