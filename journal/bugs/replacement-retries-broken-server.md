# A replacement replica went to the same broken server again and again

- **Found by** the metadata tester and the operations tester (models).
- **Symptom.** One server could not create stores, or had another's address in its configuration. No Raft group recovered from a later loss.
- **Cause.** The manager chose the server with the fewest replicas, which the broken one always was. It compared no addresses, and `CreateReplica` named no server.
- **Fix.** The manager counts the replicas that have failed on each live server, and prefers those with the fewest. It refuses a process that claims an address of a server that is up, and `CreateReplica` carries the server id.
- **Cost.** A new server that reuses an address registers only once the old one is `down`.
- **Test.** `AServerThatCannotCreateReplicasIsNotChosenAgain`, `AServerThatClaimsTheAddressOfAnotherIsRefused`.
