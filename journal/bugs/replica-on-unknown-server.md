# A recovered manager never replaced a replica on a server that it did not know

- **Found by** the tester of the core's fixes (a model).
- **Symptom.** A server that was added after the backup was lost with the manager. Its shard stayed at four replicas, and the status was `degraded` without a cause.
- **Cause.** A member without a server record counted as a healthy founder that has yet to register, with no time limit.
- **Fix.** Under a recovered manager it is down after `down_timeout`, and lost after the grace period, both from the start of the leadership.
- **Cost.** None.
- **Test.** `UnknownServerTest.ARecoveredManagerReplacesItsReplicas`.
