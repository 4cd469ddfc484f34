# A peer without a credential held all handshake slots

- **Found by** a review of the documents (by a model).
- **Symptom.** 3,500 silent connections delayed every new connection by 9 s.
- **Cause.** Each held one of 1,024 slots for 3 s, however long it had already been silent in the kernel's backlog.
- **Fix.** While over half of the slots are taken, a connection that keeps the listener waiting for 500 ms is closed. The kernel's timestamp
  includes the time in the backlog. A caller with a complete ClientHello from a host that has authenticated before is exempt, because many
  servers on one overloaded machine would otherwise never finish a handshake.
- **Limits.** A flood of ClientHellos still costs CPU time, and a stranger on a member's host has that exemption.
- **Test.** `test_stalled_connections_do_not_delay_a_handshake`.
