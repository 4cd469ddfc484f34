# A recovery replaced a group whose election waited for a voter

- **Found by** a tester (a model).
- **Symptom.** After a power cut with one paused server, `recover-quorum` replaced both groups "because too many replicas have old disks". They would have had a leader after 18 s.
- **Cause.** A group counted as lost after 4 s without a leader, and old disks were blamed whenever a quorum was reachable.
- **Fix.** The 4 s start again whenever a replica reports that its election waits. Old disks are named only if a replica reports one.
- **Cost.** The command waits for such an election, and is refused after 30 s with the voter's id.
- **Test.** `WaitingElectionTest`.
