# A dead process's heartbeat displaced the running server

- **Found by** the fault simulation, seed 171 of release 0.3.0.
- **Symptom.** After two restarts, the running server was refused and marked `down`, and `fsck` found unreachable pieces.
- **Cause.** The manager remembered only one earlier incarnation, and took any other for a restart.
- **Fix.** A heartbeat replaces the registered incarnation only if it names it. Any other is answered with that incarnation, and has no effect. Incarnations are random, so
  a process cannot name one that started after its end. A longer list of earlier incarnations would miss a process that never registered, and a counter on disk can be rolled back.
- **Cost.** One round trip at each restart. A server of an earlier release omits the field, and keeps the old rule.
- **Test.** `ServerRestartTest.ADelayedHeartbeatOfAnEarlierProcessDoesNotDisplaceTheRunningOne`.
