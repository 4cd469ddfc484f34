# A server that accepts no new connections stays up (open)

- **Found by** the tester of the core fixes (a model).
- **Symptom.** A firewall dropped only the new connections to two servers. They stayed `up`, and the status stayed `healthy`. After the loss of one other server, 9 of 24 synced files gave a new client `EIO`.
- **Cause** (from reading). `ListenerProber::probe_server` pings through cached connections, so it does not test the listener.
- **Fix.** None was tried. A probe could open a new connection at intervals, and after each failure. `LeaderProber` may need the same.
- **Test.** `test_a_server_that_accepts_no_new_connections_does_not_stay_up`, an expected failure.
