# A round trip of 1 s made clients replace healthy relays until their sessions expired

**Found by:** a tester (a model).

**Symptom:** 16 clients behind a link with a round trip of 1 s replaced relays about 90 times in 16 s. Several lost their locks and hundreds of accepted writes. Without relays nothing failed.

**Cause:** A probe had a fixed timeout of 500 ms. A replacement aborted the renewal in flight, and the next relay had to complete its handshake within the same timeout.

**Fix:** No attempt is abandoned until [another has answered](../hedged-relays.md). The silence of a relay, and the timeout of the map's poll, follow the measured round trip.

**Cost:** See that decision.

**Tests:** `RelayFaultTest.ALongRoundTripAbortsNoCall`.
