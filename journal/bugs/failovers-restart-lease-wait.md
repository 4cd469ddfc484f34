# Each failover restarts the wait for a paused client (open)

- **Found by** the fault simulation, seed 81, once P3's bound counted only once again. It had counted once for each start or end of a fault near an outage.
- **Symptom.** A client was paused, and its shard lost two leaders within 2.1 s. Another client's rename took 5.8 s, against a limit of 5.5 s.
- **Cause.** Renewals are not logged, so a new leader must assume that its predecessor has just renewed every session. It waits a whole term of 3 s for one that is silent.
- **Not tried.** The wait could count from the voters' last contact with the old leader. That saves only an election timeout, and an error there would serve stale caches.
- **Test.** Seed 81 runs with `--expect-slow`.
