# Two hung drives kept a restarting server away until it was `out`

**Found by** the operator tester (a model). The start took 61 s, so the server's working drive was rebuilt too.

**Cause.** The drives were probed one after another, each until the 30 s timeout.

**Fix.** They are probed concurrently.

**Limits.** The start still takes those 30 s, and 30 s more if another drive answers its probe and then hangs. Starting without a drive that is slow to answer was rejected,
because the manager would rebuild it at once.

**Test.** `HungDrivesTest.ThreeDelayTheStartOfTheirServerNoLongerThanOne`.
`ServerKnownIssueTest.AServerWithAHungDriveStartsWithinFiveSeconds` shows the limit (E45). A fix needs a drive state "loading" with a grace period, which a manager of an earlier release would take for a failure. It was not built: the manager assumes throughout that a drive without a failure has the state of its server.
The replicas also wait for the drives' [commit marks](../commit-marks.md), so an earlier start would weaken the detection of rollbacks whenever a drive is merely slow.
