# A replica won an election before it had applied its log (E61)

**Found by:** a tester (a model).

**Symptom:** A follower returned from a pause of 12 s, and the leader was killed 1 s later. The follower won, and reads stalled for 4 to 14 s. E61 has the same signature; that it had this cause is inferred.

**Cause:** A follower receives its missing log at once, but applies it slowly, and a leader serves only once it has applied all of it. Elections and transfers compared only logs.

**Fix:** A replica has a backlog while an entry that it has known as committed for 300 ms is unapplied. It then campaigns only after the others' election timeouts, and reports the backlog to its leader, which transfers nothing to it. If it wins anyway, because only its log can, it hands over to a follower without one.

**Cost:** If all replicas have a backlog, the election starts up to 0.6 s later, while they apply it. `AppendRaftEntries` has a new response field, which earlier releases ignore.

**Tests:** `LaggingCandidateTest`.
