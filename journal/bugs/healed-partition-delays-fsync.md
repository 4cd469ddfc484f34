# `fsync` took 6.9 s after a partition had healed

- **Found by** a fault tester (a model).
- **Symptom.** After a partition of one server for 30 s, an `fsync` took 6.9 s.
- **Cause.** Its call stayed on a connection whose TCP retransmissions had backed off.
- **Fix.** Two consecutive retransmission timeouts start a replacement ([connections.md](../connections.md#decisions)). The same call takes
  at most 84 ms.
- **Test.** `TcpTransportTest.CallsLeaveAConnectionThatLosesAllPackets`.
