# A repaired loss returned after a restart

- **Found by** a tester (a model), on real processes.
- **Symptom.** `fsync` gave `EIO` for a file that had been truncated to 0 and rewritten since its loss.
- **Cause.** The truncation erased the loss in memory, but not its record in the restart log.
- **Fix.** It calls `OpenFile::forget_unseen_loss`.
- **Tests.** `test_a_repaired_loss_stays_repaired`.
