# Servers obeyed a superseded manager

- **Found by** the recovery tester (a model), with the five seeds of docs/operator/deploy.md.
- **Symptom.** After `recover-quorum`, the removed servers booted at a later power cut and elected the old manager. The others
  registered with it and deleted up to 57 of 100 synced files. Five seeds that returned after a `restore` ran a second manager for good.
- **Cause.** A stored generation only deleted the server's own replicas. Leaders and maps were checked against the map, which is empty
  after a restart. Generations were only pulled, and only from the seeds.
- **Fix.** `ClusterMap` holds the generations that a process knows of beyond its records. `ClusterClient` and `LeaderLocator` refuse
  older maps and leaders, a superseded map has no writable group, and garbage collection is off until the map has caught up. `WatchMap`
  passes such generations on to the data threads and to clients. `ListGenerations` exchanges them both ways, also with stored peers and
  between the manager's leader and every server that is not up. A recovery announces them to all servers.
- **Cost.** Every server has a `generations` store. The leader calls each absent server every 8 s.
- **Limit.** An old quorum that can reach no server which knows of the recovery still runs, and serves servers that
  missed the recovery. Nothing tells it from a partition.
- **Tests.** `GenerationTest.RestartedServersRefuseTheMapOfASupersededManager`, `ReplicasThatAreTheirOwnSeedsFormNoSecondManager`,
  `AManagerThatRanBehindAPartitionWithAllSeedsEnds` and `AClientStopsUsingItsMapOnceAServerKnowsOfALaterManager`.
- Servers without their `generations` store: see lost-generations-store.md.
