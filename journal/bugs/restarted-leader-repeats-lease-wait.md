# A restarted replica forgot how long its shard had waited for a silent client (E60)

**Found by:** a tester (a model).

**Symptom:** With one paused client, a leader that restarted and won again every 2 s delayed a `mkdir` by 20 s. It is seed 910439 of the fault simulation.

**Cause:** `LateSessionTracker` is only in memory, and a restart replays only the entries after the stored applied index.

**Fix:** At start-up, a replica passes its last applied commands to the tracker. Any suffix of the log is safe: each record lists all late sessions, and its times count from the restart.

**Cost:** A start reads up to 4,096 entries or 4 MiB for each replica. A replica that has just installed a snapshot still learns of late sessions only from the next record, 250 ms later.

**Tests:** `RestartedLeaderTest`.
