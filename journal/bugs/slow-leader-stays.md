# Slow leaders stayed

- **Found by** the fault simulation, and by a reader of the documents (a model).
- **Symptom.** A leader whose quorum answered within 100 ms was never replaced. The third starved leader in a row stayed for 6.4 s, and the fifth for 7 minutes.
- **Cause.** Slowness had only an absolute threshold. The backoff, which is for slowness that follows the leadership, applied to every kind.
- **Fix.** A leader whose quorum latency stays above 20 ms for 2.4 s hands over to a follower that shows a quarter of it. Time in which its thread waits to be scheduled cannot be its own load, so 2.4 s of that ends the backoff.
- **Cost.** A group that is starved as a whole can change its leader every 2.4 s, if probes succeed. One whose round trips all exceed 20 ms sends a probe every 100 ms.
- **Still open.** The third leader in a row with a slow link or disk backs off: `SlowGroupKnownIssueTest`. It cannot tell that from a link or disk that its leadership saturates, and each handover drops all read leases, which adds load.
- **Test.** `ALeaderWhoseQuorumAnswersLateButWithinEachIntervalHandsOverToAFastReplica`. `EachOfSixLeadersThatAreStarvedInTurnHandsOver` replaces an expected failure on real processes, with the same stalls and a limit of 4 s instead of 5 s.
  `NoRequestForTheMapTimesOutInTheLeadersQueue` relied on a starved leader that stays. Its followers are now starved too.
