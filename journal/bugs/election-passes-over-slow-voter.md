# An election passed over the only replica with committed entries

- **Found by** the core tester (a model).
- **Symptom.** Two servers missed a file, two were rolled back in a power cut, and the fifth was paused for 5 s as it started. The cluster became `healthy` without the file.
- **Cause.** Recovering replicas waited 800 ms for a silent voter. The new leader could reuse a term of the lost entries, and the returning replica did not know that they were committed.
- **Fix.** The wait lasts up to 20 s while the voter's server accepts TCP connections. Such elections skip 1,000 terms, and replicas store their commit index. A replica whose committed entries contradict a leader's log stops. Its store is renamed and kept, the status reports it, and garbage collection is off.
- **Cost.** After a power cut, a paused server delays the election by 20 s. A replica syncs once more after each burst of commits.
- **Failed attempt.** Waiting for any voter that accepts a connection also waited for one behind a lossy link, for many seconds. Now nearly all probes must succeed without a retransmission.
- **Still open.** A dead voter cannot be told from one that starts late, so three faults can lose entries. The report is missing if they were committed in the last 100 ms, which `test_a_change_from_just_before_a_triple_fault_is_kept_or_reported` shows.
- **What a report of those would take**. The returning replica sees the same log whether its last entries were committed with two replicas that were rolled back since, or
  were never replicated. The second case is ordinary after a power cut with one late server, so reporting every such suffix would stop garbage collection within the tolerated faults.
  The commit index would have to be durable on a quorum before each reply: a second round trip and sync for every metadata change, and the change would still be lost.
- **Tried, in `d3c4ae0`, and reverted.** A leader acknowledged an entry once four of five voters had it, or a quorum had synced its commit index. The loss was then reported.
  In three runs of 500 `mkdir`s on five servers with one disk, on a loaded machine, the mean rose from 3.0-3.4 to 3.5-4.2 ms, and with two servers down from 4.0-4.3 to 6.8-7.7 ms.
  Of 200 fault seeds, seed 97 failed, on unevenly filled drives. Two cases of `DeferredStripeTest` failed too, and seed 5484 of `RaftRandomFaults` met [another bug](candidate-misses-veto.md).
- **Narrowed** by [commit marks on the data drives](../commit-marks.md). The loss now also needs entries from the last 1.3 s, or a rollback of those drives. Otherwise calls fail until the holder returns.
- **Tests.** `PassedOverVoterTest` and `RolledBackStoreTest`.
