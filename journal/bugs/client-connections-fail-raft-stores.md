# Clients used up a server's descriptors, and its Raft stores failed

**Found by:** a tester (a model).

**Symptom:** With 480 clients and a limit of 512 descriptors, the stores of 4 or 5 replicas failed at their next new file, and connected clients got `EIO`.

**Cause:** A listener accepted connections until `EMFILE`.

**Fix:** The last quarter of the descriptors, at most 8,192, is closed to clients, and half of that to all incoming connections. The server logs that it refuses clients.

**Cost:** A server with a low limit admits a quarter fewer clients. `dcfs status` [shows the refusals](status-omits-refusals-and-backlogs.md), unless it is itself refused.

**Tests:** `TcpTransportTest.ClientsCannotTakeTheLastDescriptors`.
