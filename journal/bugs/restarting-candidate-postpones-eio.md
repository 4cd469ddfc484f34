# Restarting candidates postponed EIO without a limit

- **Found by** the tester of the history fixes (a model), from reading.
- **Symptom.** In a simulation with a paused voter and servers that restarted every 11 s, a call neither succeeded nor failed in 55 s.
- **Cause.** Each restart began [the election's wait](election-wait-ends-in-eio.md) anew, and each report of it restarted the timeouts.
- **Fix.** `ElectionWait` counts the reports of a group for 25 s, until that group has had a leader.
- **Cost.** In such an outage, `EIO` comes after up to 50 s.
- **Test.** `PausedVoterTest.CandidatesThatKeepRestartingPostponeAnErrorOnlyOnce`.
