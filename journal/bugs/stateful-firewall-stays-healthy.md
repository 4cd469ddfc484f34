# A server that accepts no new connections stayed up

- **Found by** the tester of the core fixes (a model).
- **Symptom.** A firewall dropped only the new connections to two servers. They stayed `up`, and the status stayed `healthy`. After the loss of one other server, 9 of 24 synced files gave a new client `EIO`.
- **Cause.** `ListenerProber::probe_server` pings through cached connections, so it does not test the listener.
- **Fix.** Each prober also connects anew to both addresses every 10 s, and reports a server that has accepted no connection for 10 s.
  It waits until the server closes the connection, because the kernel's backlog would hide a server at its descriptor limit. Whole TLS
  handshakes were tried first, and broke the bound of `ARebuildOpensFewConnections`. `LeaderProber` is unchanged: callers reach such a leader through its followers until it is replaced.
- **Cost.** One TCP connection per second to and from each server. Such a server is `down` after 12 to 22 s.
- **Tests.** `AServerThatAcceptsNoNewConnectionsIsOutUntilItDoes`, `test_a_server_that_accepts_no_new_connections_does_not_stay_up`.
