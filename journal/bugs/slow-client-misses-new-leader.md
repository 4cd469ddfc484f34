# A client with a round trip of over 1 s never found a new leader

- **Found by** the history tester (a model), from reading.
- **Symptom.** In a simulation with 1.1 s, a change after a failover gave `EIO`.
- **Cause.** `LeaderLocator::query_replica` dropped every answer that took longer than a search.
- **Fix.** A late answer counts if it comes from another leader, of no older term, and the presumed one has not answered meanwhile.
- **Cost.** None.
- **Test.** `ImpairedClientTest.AClientWithARoundTripOfOverASecondFindsANewLeader`.
