# Two rolling restarts that started together both failed (E132)

- **Found by** a tester (a model).
- **Symptom.** Each said that another one was running.
- **Cause.** Each locked five servers at once, got some, and renewed those with each attempt.
- **Fix.** The first server is locked before the others.
- **Test.** `RollingRestartLockTest`.
