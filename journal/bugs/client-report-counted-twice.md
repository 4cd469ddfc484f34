# A client's report that was sent again counted twice

- **Found by** a review of the journal (by a model).
- **Symptom.** Client metrics were too high after a lost reply.
- **Cause.** The manager added every report that it received.
- **Fix.** A report has a random id, and the leader remembers the last 2,500, which its pacing makes 10 s.
- **Cost.** 20 KiB in the leader.
- **Tests.** `ClientReportTest.AReportThatIsSentAgainCountsOnce`.
