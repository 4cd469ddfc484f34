# The status omitted refused clients and unapplied log entries (O30)

- **Found by** testers (models).
- **Symptom.** The status had no fault while a server refused clients for lack of descriptors, or while a replica was many seconds behind in applying its log.
- **Cause.** The first was only logged. Only the Raft leader knew the second.
- **Fix.** Heartbeats have the age of the last refusal, which is a warning for 10 minutes and then a notice. A Raft leader's status lists the members with a backlog, and one that lasts 3 s is a warning. The health is unchanged, because their logs are durable.
- **Tests.** `test_the_status_shows_a_server_that_lacks_descriptors_for_clients`, `LaggingCandidateTest.TheLeadersStatusNamesItUntilItHasAppliedItsLog` and `ReplicaMonitorTest`.
- **Open.** A monitor that starts while no server answers shows `unknown`. It has the same evidence with a wrong list of `servers` (`test_a_monitor_that_starts_in_an_outage_shows_the_cluster_as_unavailable`).
