# An election passed over the only replica with committed entries

- **Found by** the core tester (a model).
- **Symptom.** Two servers missed a file, two were rolled back in a power cut, and the fifth was paused for 5 s as it started. The cluster became `healthy` without the file.
- **Cause.** Recovering replicas waited 800 ms for a silent voter. The new leader could reuse a term of the lost entries, and the returning replica did not know that they were committed.
- **Fix.** The wait lasts up to 20 s while the voter's server accepts TCP connections. Such elections skip 1,000 terms, and replicas store their commit index. A replica whose committed entries contradict a leader's log stops. Its store is renamed and kept, the status reports it, and garbage collection is off.
- **Cost.** After a power cut, a paused server delays the election by 20 s. A replica syncs once more after each burst of commits.
- **Failed attempt.** Waiting for any voter that accepts a connection also waited for one behind a lossy link, for many seconds. Now nearly all probes must succeed without a retransmission.
- **Second fix.** The report was missing for the last 100 ms, because no replica had stored their commit. A leader now applies an entry only once four of five voters have it, which three faults
  cannot lose, or once a quorum has synced its commit index. It requests that sync at once if the fourth voter was the slower way for the previous entry, and otherwise at its next tick.
- **Its cost.** With two replicas away or slow, a change takes a second round trip and sync. In two runs of 3,000 `mkdir`s on five servers with stores in memory, on a machine with a load average of 50 to 70, the mean went from
  1.9 and 1.5 ms to 2.4 and 1.6 ms with all servers up, and from 1.5 and 1.4 ms to 2.4 and 1.7 ms with two down. It was not measured on disks.
- **Rejected.** Reporting every overwritten suffix: that is ordinary after a power cut with one late server, and would stop garbage collection within the tolerated faults.
- **The loss itself cannot be prevented.** Two rolled-back replicas, two that lag and one that is absent have the same disks as after a power cut before the change. The group must then elect a leader, because that is one fault.
- **Tests.** `PassedOverVoterTest`, `LastWriteTest` and `WriteLatencyTest`. `LastWriteTest` replaces an expected failure on real processes, which passed in three of three runs after the fix, but had to hit a time window.
