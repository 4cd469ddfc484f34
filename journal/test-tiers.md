# Expected failures, and tests that depend on their seed

## Expected failures

A bare `xfail` mark accepts any exception, also in setup and teardown. Restricting the 50 marks to one assertion each showed that one test had never reached
its subject: the listing of a changing directory failed with `ENAMETOOLONG`. Making every mark strict was rejected, because 4 of 52 cases passed in one run, all of them races.

## Seeds

Any change of a message's size or of the I/O at startup gives every simulation a different schedule. The first run of all tests on the merged fixes of 0.3.0 failed 4 of 2,251:

| Test | Cause | Outcome |
| --- | --- | --- |
| `DeferredStripeTest`, case 3 | Its setup relied on where a stripe was placed | The setup constructs that placement |
| `RandomRecoveryTest`, seed 11 | The specified refusal of a recovery that cannot fence a quorum | The test follows the refusal, and keeps its checks |
| `RebuildSpeedTest.IsNearTheLimitWithOneSlowSurvivor` | A ratio of 1.214 against 1.2, after a second read of each superblock at startup. Seeds 2 to 5 gave 1.10 to 1.15. | That read was removed, because its failure was ignored |
| Fault simulation, seed 169 | A rename took 5.64 s against 5.5 s, after a power cut while one server had a very slow processor. By its faults, this is the known wait for a slow voter. | Removing that read changed the seed's schedule. [That wait is shorter now](starved-voter.md); the seed was not replayed. |

With the new schedule, two other seeds of the 200 failed: [171](bugs/delayed-heartbeat-displaces-server.md) and [156](orphan-holders.md). Both causes are fixed, and have
scripted tests, because a pinned seed stops reaching its subject at the next change of timing.

Two further tests were run with 16 cluster seeds:

| Test | Seeds that failed | Cause | Outcome |
| --- | --- | --- | --- |
| `CutOffSpareTest.ALostReplicaIsReplaced` | 4 | [A bug in the spreading of leaders](bugs/leader-spread-to-cut-off-server.md) | Fixed |
| `MetadataLeaseTest.AnExpiredWriterIsFencedOnlyWhenItsLeaseIsNeeded` | 2 | The manager moved the leadership, which restarts the 20 s of a stripe id range | The test counts its 21 s from that move. Letting a leader inherit the age was rejected: a client relies on its pin for 16 s, and pins are not logged. |
