# Each failover restarted the wait for a faulty client

- **Found by** the fault simulation, seed 81, once P3's bound counted only once again. Seed 4 later showed it for a writer that reaches no drive.
- **Symptom.** A client was paused, and its shard lost two leaders within 2.1 s. Another client's rename took 5.8 s, against a limit of 5.5 s. Behind a writer without drives, a failover added up to 20 s.
- **Cause.** Renewals are not logged, so a new leader had to assume that its predecessor had just renewed every session. It also knew nothing of the predecessor's recalls.
- **Fix.** Every 250 ms the leader logs the sessions that have not renewed for 750 ms, with their remaining time, and the recalls without progress for 1 s. It renews such a session only after another entry. Each replica adds the remaining time to the moment at which it applies the entry, which gives an upper bound without comparing clocks.
- **Limits.** A new leader trusts only a record of the directly preceding term, because a leader of 0.2.0, or one that has restarted, renews without an entry. It waits 1.6 s before it revokes a write lease or a lock, because the old leader may have caused the silence. A client that fails under 1 s before the leader still gets a whole term.
- **Cost.** A late renewal needs a log entry. A silent client causes about ten entries, and a stalled recall four a second. The command is new, changes no record, and is empty to 0.2.0.
- **Not built.** Counting from the voters' last contact with the old leader. It saves only an election timeout.
- **Tests.** `LateSessionTest`. Without the fix, its four waits took 5.0, 4.9, 3.0 and 35 s, against limits of 3.3, 3.3, 1.7 and 25 s. Seed 81 runs like the others, but the fix also changed its timing.
