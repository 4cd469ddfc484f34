# A server with an unreachable data port counted as redundant

- **Found by** the storage tester (a model).
- **Symptom.** The cluster stayed `healthy` although nobody could read one server's pieces. Two later losses made files unreadable.
- **Cause.** Availability came only from heartbeats, which use outgoing connections.
- **Fix.** Five peers in other failure domains ping both addresses of each server, and report failures in their heartbeats. With three such reports the manager ignores the server's heartbeats, so it goes `down` and `out`. The verdict is stored, so a new leader does not bring the server back.
- **Cost.** Ten more connections and five pings a second for each server. Detection takes about 13 s; clients route around the server meanwhile.
- **Rejected.** Probes by the manager alone: with a broken outgoing path it would mark every server down.
- **Test.** `AServerWithAnUnreachableDataPortIsRebuiltAndStaysOutUntilItAnswers`, `TwoServersThatReachNoDataPortMarkNoOtherDown`.
