# A resumed `fsck` skipped new stripes

**Found by** a tester (a model).

**Symptom.** Files that were written between an interrupted `fsck --state-file` and its resumption were never read, and the result did not say so.

**Cause.** The saved ranges ended at each shard's last stripe of the first run. Clients also commit stripes below that id, because each has its own range of ids.

**Fix.** The state file keeps the ids after the last stripe, and the unused ids from the shard's lowest open range on. A resumed check includes both. A state file of an earlier release lacks them, so the check starts again.

**Test.** `ParallelCheckTest.AResumedCheckIncludesTheStripesThatWereCommittedMeanwhile`.
