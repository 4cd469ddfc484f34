# Compaction used the rebuild reserve while garbage collection was off

**Found by** the operator tester (a model), by reading. Reproduced in simulation: a code change after a restore doubled the used space.

**Cause.** Copies take no credit because they free their sources, but from a recovery until `fsck` no piece is deleted.

**Fix.** Copies that restore no redundancy wait until garbage collection is on. A blocked write does not wait for them meanwhile.

**Cost.** Small writes stay uncompacted, and a code change stays unfinished, for that time.

**Test.** `BackupPinTest.CompactionAndCodeChangesWaitWhileGarbageCollectionIsOff`.
`test_a_file_that_was_compacted_after_the_backup_is_restored` now finishes the recovery before it waits for compaction. A reviewer (a model) found it as strict.
