# With two silent racks, some clients chose three silent relays in a row

**Found by:** a tester (a model).

**Symptom:** With two of six racks silent, 1 or 2 of 120 clients stalled for 2.8 s and lost their locks.

**Cause:** Relays were tried one at a time, with a budget for two failed servers, and were chosen without regard to racks.

**Fix:** [Calls are hedged](../hedged-relays.md) through other servers, two at once, in racks that differ from each other and from the relay's. The servers that are asked for the map or for placement groups also avoid the racks of the last two choices.

**Cost:** See that decision.

**Tests:** `RelayFaultTest.TwoSilentRacksCostOneTimeout`.
