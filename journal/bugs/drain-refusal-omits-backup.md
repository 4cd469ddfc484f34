# A refused drain did not name the backup that caused it

**Found by** the operator's tester (a model). After `layout.data_pieces` was lowered and every file was rewritten, `drain` still asked for just that.

**Cause.** The latest metadata backup pins the wide stripes, so their groups stay.

**Fix.** The refusal and docs/operator/operations.md say to back up again. The refusal itself is right.

**Test.** `ADrainThatPinnedWideStripesPreventSaysSoAndSucceedsAfterTheNextBackup`.
