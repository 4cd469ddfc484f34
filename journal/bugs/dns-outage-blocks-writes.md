# A DNS outage blocked a write and lost it

- **Found by** a fault tester (a model).
- **Symptom.** After 3 idle minutes without a name server, a write blocked for 261 s and was lost.
- **Cause.** Idle connections were closed, and each new one needed a lookup.
- **Fix.** Connections stay open. A lookup gets 20 ms, and then the host's last address is used
  ([connections.md](../connections.md#decisions)). The same write takes 80 ms.
- **Tests.** `TcpTransportTest.AKnownHostResolvesWhileLookupsFailOrHang`, `RpcTest.AConnectionSurvivesIdleTimeAndAPausedPeer`.
