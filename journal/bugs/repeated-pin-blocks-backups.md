# A stripe that was pinned twice made every backup fail

- **Found by** the operator tester (a model).
- **Symptom.** After a compaction of 0.2.1 had damaged a file that the latest backup protected, `backup` and `release-backup` timed out, also after the upgrade and the file's deletion. The shard's leader proposed without end.
- **Cause.** Such a file refers to a stripe that is already pinned, and releasing it again adds a second pin. The release of pins erased the stripe at the first, and stopped for good at the second.
- **Fix.** It erases a pin without a stripe, and resets the pinned bytes once no pin is left. A new field of the command selects that, so old log entries apply as before.
- **Cost.** An optional field.
- **Test.** `BackupPinsTest`.
