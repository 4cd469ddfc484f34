# A volume's usage missed a removal that had returned

**Found by** seed 3004 of `fault_simulation --volumes --teams`.

**Symptom.** Directly after the last `rmdir` in a volume had returned, `usage` still counted that directory, for a few milliseconds.

**Cause.** The directory's inode was on another shard than its name. That shard had prepared the removal but not yet applied it, and answered from its counters.

**Fix.** Before it reports the usage of one volume, a shard asks the coordinators about its prepared transactions, and applies those that are decided. `volume list` and the quotas still use periodic polls.

**Test.** `VolumeTest.TheUsageIncludesARemovalThatHasJustReturned`.
