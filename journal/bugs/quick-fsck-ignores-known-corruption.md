# `fsck --quick` ignored known corruption

**Found by** a tester (a model).

**Symptom.** After a full `fsck` had found a stripe unavailable, `fsck --quick` exited 0.

**Cause.** The check of presence called every piece in the index intact.

**Fix.** It reports a piece with a damage flag as corrupt, so its stripe is read.

**Test.** `ParallelCheckTest.AQuickCheckReportsTheCorruptionThatTheServersKnow`.
