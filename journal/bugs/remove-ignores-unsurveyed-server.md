# `remove` gave up pieces of a server that had missed a restore (L82)

- **Found by** a tester (a model).
- **Symptom.** The backup listed no slot on three absent servers, which had got pieces since. `remove` succeeded without `--force`, and their files were lost.
- **Cause.** A drive that was `out` was exempt from its survey.
- **Fix.** It is exempt only once `fsck` has checked the recovery, or with `--force`.
- **Test.** `AServerThatHasMissedTheRestoreIsRemovedOnlyAfterFsck`.
