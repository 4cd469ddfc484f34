# A server without a working drive confirmed fences and marks (L113)

- **Found by** a tester (a model), from reading the code.
- **Symptom.** `credential revoke` succeeded although no drive had stored it. A recovery counted a server with a failed drive as fenced; if that drive returned beside an empty `directory`, the server would confirm the deletions of the superseded manager.
- **Cause.** `StoreFloors` ignored the results of its writes.
- **Fix.** It fails unless one drive has stored the values. The plan leaves out such a server too, so the dry run and the refusal precede the fence.
- **Cost.** A recovery needs `--force` if too few of the servers that answer have a working drive.
- **Test.** `AServerWithoutAWorkingDriveDoesNotCountAsFenced` and `ARevocationThatNoDriveCanStoreSaysSo`.
