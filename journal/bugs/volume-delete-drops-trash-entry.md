# `volume delete` dropped a concurrent trash entry

**Found by** a tester (a model).

**Symptom.** `volume delete` and a `trash add` of the volume's last file both succeeded, and the entry was in no trash.

**Cause.** The handler checked the trash, and then waited for claims and recalls.

**Fix.** `NamespacePlan::check_before_commit` runs after those waits, directly before the proposal. It requires that the directory and its trash are empty, including prepared renames. No pending log entry can then add a
trash entry, because a rename needs a source that was applied before. `volume create` likewise holds a lock from its check of the volume count until it has committed.

**Test.** `TrashRecoveryTest.AVolumeIsNotDeletedIfItsLastFileGoesToTheTrashMeanwhile`.
