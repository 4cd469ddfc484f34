# Two failovers prolong the wait for a crashed writer (E136, open)

- **Found by** the fault simulation, seed 9000697 of release 0.5.2.
- **Symptom.** A lookup of a crashed writer's file took 6.24 s.
- **Cause,** from the log of that seed. The leader restarted 2.6 s into the writer's term of 3 s, and won again. It crashed 1.2 s later. The next one was elected after 0.7 s, and revoked the lease after the 1.6 s that every new leader gives a writer to find it.
- **Why it stays.** The third leader has the same log if the writer is healthy, and the first two could not hear it, which two impaired servers can cause. That writer needs the 1.6 s, and a revocation destroys its accepted writes. So a shorter wait trades this delay for a loss.
- **Test.** `LateSessionTest.ACrashedWriterAndTwoFailoversDelayAReadByAtMost5Seconds` is an expected failure.
