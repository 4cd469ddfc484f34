# A replica that made no progress was never replaced

- **Found by** the metadata tester (a model).
- **Symptom.** With a follower's control port blocked, the cluster stayed `degraded` for good.
- **Cause.** The repairer took a replica for healthy if its server was up and listed it.
- **Fix.** A leader reports members that have neither been current nor stored an entry or a snapshot chunk for 10 s. The manager treats them as down, and as lost after the grace period.
- **Cost.** None in normal operation.
- **Test.** `AReplicaWithAHungDiskIsReplacedOnAnotherServer`.
