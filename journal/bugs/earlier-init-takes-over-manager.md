# A replica of an earlier `init` became the manager's leader

- **Found by** the operator tester (a model).
- **Symptom.** A server kept the `directory` of an erased trial cluster, and booted first after a power cut. The real replicas voted for its replica and took its state, and all drives were `out`.
- **Cause.** Every `init` gave the manager's founders the replica ids 1 to 5, and Raft knows its members only by id. Shards and later replicas had random ones.
- **Fix.** The ids are a hash of the format ids and lineage marks of the founders' drives. A repeated or concurrent `init` gets the same ones.
- **Options.** A lineage in each Raft message would cover existing clusters, but a server's lineage follows any map that it gets, so it does not identify a replica. Random ids would let two `init`s found two groups.
- **Old clusters.** If both clusters were initialized by 0.2.0 or earlier, the ids still collided. At feature level 3 the manager replaces its replicas with ids up to 9 as if they were draining,
  one at a time and only while all voters are healthy. It waits for the finalization so that it does not change the membership during a rolling restart.
- **Test.** `EarlierInitTest.ItsReplicaOfTheManagerWinsNoElectionAfterAPowerCut`, `SequentialReplicaIdTest`.
