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
| Fault simulation, seed 169 | A rename took 5.64 s against 5.5 s, after a power cut while one server had a very slow processor. By its faults, this is the known wait for a slow voter. | **Not fixed.** Removing that read changed the seed's schedule. |

With the new schedule, two other seeds of the 200 fail. Neither is fixed, and each is an expected failure that accepts only its one message:

- Seed 171 (traced). A server is rolled back, restarts, is wiped and restarts again. A delayed heartbeat of the second process then displaces the third, which
  `Membership::check_identity` allows. The run ends at its `fsck`, so the checks after that do not run. A fix would register an incarnation only after it has echoed a reply.
- Seed 156 (not traced). A power cut follows the end of a burst that filled the cluster by 0.3 s, and a client is paused at once. An append gets `ENOSPC` 11 s later.

`CutOffSpareTest.ALostReplicaIsReplaced` fails with 4 of 12 other cluster seeds, and `MetadataLeaseTest`'s expired writer with 1 of 12. Neither is diagnosed.
