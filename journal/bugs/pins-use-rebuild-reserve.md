# Stripes that a backup pinned used the rebuild reserve

**Found by** the operator tester (a model).

**Symptom.** After a metadata backup, compaction or restriping filled every drive. Writes gave `ENOSPC`, and lost servers were
never rebuilt.

**Cause.** Copies take no credit, because they used to free their sources. A protected source is pinned instead.

**Fix.** `CopyBudget` admits such a copy only while the pins take less than the space that stays free. A copy that restores
redundancy may take all free space. After a permanent loss it then releases the backup, and records an event first.

**Cost.** Compaction and code changes pause until the next backup. A released backup no longer restores compacted files.

**Test.** `BackupSpaceTest`.
