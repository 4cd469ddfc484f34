# `restore` refused the cluster's own backup after an accidental `init` under 0.2.0

- **Found by** the tester of the core fixes (a model). It was a regression of 0.2.1.
- **Symptom.** "[the backup] and [server 3, server 4] have the metadata of different `dcfs init`s", although both had the same.
- **Cause.** A server reports its own lineage for its replicas, and 0.2.0 replaced that with the lineage of any map that it followed.
- **The same mistake** hid a trial's replica of the manager whose server had followed the real cluster under 0.2.0. `recover-quorum` accepted it as a source.
- **Fix.** A recovery of the manager reads the lineage from each surviving replica of it. A shard's replica has the lineage of the map, surviving state or backup that lists it, or one of
  its members. The server's report counts only if there is no such evidence.
- **Cost.** One more read of each surviving replica of the manager.
- **Limit.** A trial's replica of a shard still passes if its server followed the real cluster under 0.2.0, and no replica of the trial's manager lists it. Nothing was tried: a shard's state has no lineage.
- **Tests.** `UnrecordedLineageTest`, `EarlierInitTest.ItsReplicaOfTheManagerIsNoSourceAlthoughItsServerHasJoinedThePresentLineage`.
