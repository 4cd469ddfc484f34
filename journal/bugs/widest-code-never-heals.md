# The widest code never healed after a late return

**Found by** the storage tester (a model).

**Symptom.** At 28+4, groups stayed `degraded` once a server returned late from a power cut.

**Cause.** A worker refused a task with over 64 destinations and sources, but counted a drive that was both twice.

**Fix.** It counts distinct holders.

**Cost.** None.

**Test.** `WidestCodeTest.AServerThatReturnsLateFromAPowerCutIsMerged`.
