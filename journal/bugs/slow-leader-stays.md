# Slow leaders stayed

- **Found by** the fault simulation, and by a reader of the documents (a model).
- **Symptom.** A leader whose quorum answered within 100 ms was never replaced. The third starved leader in a row stayed for 6.4 s, and the fifth for 7 minutes.
- **Cause.** Slowness had only an absolute threshold. The backoff, which is for slowness that follows the leadership, applied to every kind.
- **Fix.** A leader whose quorum latency stays above 20 ms for 2.4 s hands over to a follower that shows a quarter of it. Time in which its thread waits to be scheduled cannot be its own load, so 2.4 s of that ends the backoff.
- **Cost.** A group that is starved as a whole can change its leader every 2.4 s, if probes succeed. One whose round trips all exceed 20 ms sends a probe every 100 ms.
- **Still open.** The third leader in a row with a slow link or disk backs off: `SlowGroupKnownIssueTest`. It cannot tell that from a link or disk that its leadership saturates, and each handover drops all read leases, which adds load.
- **Test.** `ALeaderWhoseQuorumAnswersLateButWithinEachIntervalHandsOverToAFastReplica`. `EachOfSixLeadersThatAreStarvedInTurnHandsOver` replaces an expected failure on real processes, with the same stalls and a limit of 4 s instead of 5 s.
  `NoRequestForTheMapTimesOutInTheLeadersQueue` relied on a starved leader that stays. Its followers are now starved too.

**An attempt at the open part (E35)** limited the backoff to 2.4 s. The expected failure and the tests of overload then passed. It was undone after this simulation, in which 128 clients
list a directory for 2 minutes and so saturate the 2 MiB/s link of whichever server leads. The figures are from two seeds.

| | Changes of leader | `mkdir` calls of another client | The longest |
| --- | --- | --- | --- |
| With the backoff | 4, 5 | 240, 242 | 5.1, 5.4 s |
| Limited to 2.4 s | 42, 42 | 107, 111 | 6.0, 6.4 s |

That needs only load, whereas E35 needs three leaders that each turn slow within 3 s of their election. Telling the two apart needs the capacity of the link.
